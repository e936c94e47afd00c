package hearing

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

func TestABackingOfOtherTermsIsAskedForNoClaim(t *testing.T) {
	for name, change := range map[string]func(*trace.EpochInputs){
		"the same":        func(*trace.EpochInputs) {},
		"an installation": func(in *trace.EpochInputs) { in.Install[0]++ },
		"cleared scratch": func(in *trace.EpochInputs) { in.Clears = !in.Clears },
		"streamed frames": func(in *trace.EpochInputs) { in.Streamed = !in.Streamed },
		"another entry":   func(in *trace.EpochInputs) { in.Program.Entry += 4 },
	} {
		list, ran, backing := pipeline(0), inputs, executed(1, 1)
		list.Games[0].Claims = nil
		change(&ran)
		backing.Epochs[0].Setup = worklist.SetupOf(ran)

		b := newTable(t)
		b.called(1, list)
		sent, err := seatwire.Decode(backing.Encode())
		b.must(err)
		l := b.connectWith(honest, sent.(seatwire.Backing))
		if b.ask(l); (len(l.asked) > 0) != (name == "the same") {
			t.Errorf("%s: it was asked %v", name, l.asked)
		}
	}
}
