"""How the check rots a backup, and how it fills disks."""
import unittest
import upkeep
from losses import FILE_BLOCKS

TABLE = FILE_BLOCKS * upkeep.SLOTS.size


def file_of(places, body): return b''.join(upkeep.SLOTS.pack(1, 1, TABLE + at, length, b'') for at, length in places).ljust(TABLE, b'\0') + body


class MendingTest(unittest.TestCase):
    """The first byte of the second block rots, so no 64 bytes around it lie in one block."""
    A, B, ROTTEN, NEW = b'a' * 40, b'b' * 40, b'c' + b'b' * 39, b'n' * 40
    SOUND = file_of([(0, 40), (40, 40)], A + B)

    def mended(self, places, body): return upkeep.keeps_every_block(self.SOUND, file_of(places, body))

    def test_a_block_that_is_written_anew_is_mended(self):
        self.assertTrue(self.mended([(0, 40), (80, 40), (120, 40)], self.A + self.ROTTEN + self.B + self.NEW))

    def test_one_that_is_left_is_not(self):
        self.assertFalse(self.mended([(0, 40), (40, 40), (80, 40)], self.A + self.ROTTEN + self.NEW))

    def test_nor_is_one_whose_slot_does_not_point_to_its_sound_copy(self):
        self.assertFalse(self.mended([(0, 40), (40, 40)], self.A + self.ROTTEN + self.B))

    def test_nor_one_that_is_dropped(self):
        self.assertFalse(self.mended([(0, 40)], self.A + self.ROTTEN + self.B))

    def test_no_other_block_may_suffer(self):
        self.assertFalse(self.mended([(0, 40), (80, 40)], self.NEW + self.ROTTEN + self.B))


class BallastTest(unittest.TestCase):
    """A disk has 1,000 free, and is left 250. The replica's log then takes or frees 36 at a time."""

    def room_after(self, least, *steps):
        used, ballast, seen = 0, 750, []
        for step in steps:
            used += step
            ballast = upkeep.ballast_for(1000 - used - ballast, 250, ballast, least)
            seen.append(1000 - used - ballast)
        return seen

    def test_the_room_for_free_withdrawals_is_held_steady(self):
        self.assertEqual(self.room_after(0, 36, 36, -108), [250, 250, 250])

    def test_a_replica_that_outgrows_the_room_for_games_fills_its_disk(self):
        self.assertEqual(self.room_after(750, 36, 214), [214, 0])

    def test_it_never_has_more_than_that_room_and_may_use_again_what_it_has_freed(self):
        self.assertEqual(self.room_after(750, -36, 36, 36), [250, 250, 214])


if __name__ == '__main__':
    unittest.main()
