package place_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryoneKeepsTheSameHoldersInWhateverOrderTheyAreTold(t *testing.T) {
	authority, first, err := place.Found(2)
	must(t, err)
	told := []place.Certificate{first[1].Certificate, first[0].Certificate}
	for _, generation := range []uint32{7, 2, 7} {
		c, err := place.Draw(authority, 2, 1, generation)
		must(t, err)
		told = append(told, c.Certificate)
	}
	forwards, _ := place.Roster{}.With(first[0].Authority, told...)
	slices.Reverse(told)
	backwards, _ := place.Roster{}.With(first[0].Authority, told...)
	if !slices.Equal(forwards, backwards) || forwards.Holder(1).Generation != 7 {
		t.Fatalf("one order gives %v, and the other %v", forwards, backwards)
	}
	if kept := slices.DeleteFunc(slices.Clone(told), forwards.Refuses); len(kept) != 2 {
		t.Errorf("two places are held by %v", kept)
	}
	if _, changed := forwards.With(first[0].Authority, told...); changed {
		t.Error("old news changed the roster")
	}
}

func TestTheSignatureCoversEveryField(t *testing.T) {
	_, all, err := place.Found(2)
	must(t, err)
	for i, forge := range []func(*place.Certificate){
		func(c *place.Certificate) { c.Replicas-- },
		func(c *place.Certificate) { c.Place++ },
		func(c *place.Certificate) { c.Generation++ },
		func(c *place.Certificate) { c.Key = all[1].Key },
	} {
		c := all[0].Certificate
		forge(&c)
		if roster, changed := (place.Roster{}).With(all[0].Authority, c); changed {
			t.Errorf("forgery %d made the roster %v", i, roster)
		}
	}
}
