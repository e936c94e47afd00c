package phrase

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
)

// Changes says how some terms differ from those that they follow, in a sentence for each difference. The gravest come first.
func Changes(old, next *chain.Terms) (changes []string) {
	say := func(format string, args ...any) { changes = append(changes, fmt.Sprintf(format, args...)) }
	if len(next.Image) > 0 {
		say("The guest, which decides every balance in Kestrel, is replaced by %s.", next.Guest)
		switch {
		case next.Constants.Kernel() && old.Constants.Kernel():
			say("It is a kernel, and keeps all that applications store and hold.")
		case next.Constants.Kernel():
			say("It is a kernel, so anyone can deploy applications, and a call must name one. The balances stay, and only a kernel can follow it.")
		case guest.ScratchIsUnstated(old, next):
			say("These terms are held back, since they do not say whether that guest may keep the application's scratch. " +
				"The council must propose them again, with --replace and --scratch.")
		case next.Clears() || !next.KeepScratch && guest.InheritsOpenScratch(old, next):
			say("Scratch is cleared, so all that an application has stored there is lost. The balances stay.")
		default:
			say("Scratch is kept, and the new guest takes it for its own state.")
		}
		if next.NoData {
			say("Calls to that guest can have no data.")
		}
	}
	if len(next.WriteOff) > 0 {
		say("Every withdrawal from before the switch that the escrow owes as a debt to %s is written off, and never paid.", keys(next.WriteOff))
	}
	if old.Quorum != next.Quorum || !slices.Equal(old.Council, next.Council) {
		say("The council becomes any %d of %s.", next.Quorum, keys(next.Council))
	}
	if next.Constants.Continuous() && !old.Constants.Continuous() {
		say("The chain becomes continuous, and pays within seconds while the seats agree.")
	}
	for field, is := range reflect.ValueOf(next.Constants).Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch was := reflect.ValueOf(old.Constants).FieldByIndex(field.Index); {
		case was.Equal(is):
		case key == "bond" || strings.HasSuffix(key, "_fee"):
			say("%s goes from %s to %s.", key, Dollars(was.Uint()), Dollars(is.Uint()))
		default:
			say("%s goes from %v to %v.", key, was, is)
		}
	}
	if !slices.Equal(old.Defenders, next.Defenders) {
		say("Seats are kept for %s.", keys(next.Defenders))
	}
	if old.Stipend != next.Stipend {
		say("Each defender's stipend goes from %s to %s a block.", Dollars(old.Stipend), Dollars(next.Stipend))
	}
	return changes
}

func keys(list []chain.Key) string {
	if len(list) == 0 {
		return "nobody"
	}
	names := make([]string, len(list))
	for i, key := range list {
		names[i] = key.String()
	}
	return strings.Join(names, ", ")
}

// Blocks writes "302,400 blocks, or about 7 days". It rounds down, so that nobody counts on more time than there is.
func Blocks(n uint64, block chain.Duration) string {
	took, unit, name := time.Duration(n)*time.Duration(block), time.Second, "second"
	switch {
	case took >= 72*time.Hour:
		unit, name = 24*time.Hour, "day"
	case took >= 3*time.Hour:
		unit, name = time.Hour, "hour"
	case took >= 3*time.Minute:
		unit, name = time.Minute, "minute"
	}
	return fmt.Sprintf("%s, or about %s", Count(n, "block"), Count(int(took/unit), name))
}

// Notice says when a pending amendment takes effect.
func Notice(a chain.Amended, block chain.Duration) string {
	notice := Blocks(a.NoticeLeft, block)
	switch {
	case a.PiecesLeft > 0:
		return fmt.Sprintf("Amendment %d lacks %s of its guest. Once those are sent, its notice lasts %s.", a.Serial, Count(a.PiecesLeft, "piece"), notice)
	case a.NoticeLeft > 0:
		return fmt.Sprintf("Amendment %d takes effect with the first epoch that opens after %s.", a.Serial, notice)
	}
	return fmt.Sprintf("Amendment %d takes effect with the next epoch, which opens once this one has a message and closes.", a.Serial)
}
