package golden

import (
	"bufio"
	"encoding/gob"
	"io/fs"
	"maps"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/golden/transcript"
)

// transcripts are of the rules of each release since fb3032d8.
var transcripts = []Release{
	{"fb3032d8-rules", "6525b3161099e70dc47bda205db132b8fba3e5ff89d53a05f64ea622c085ab98"},
	{"727021fe-rules", "bcf9a84f1df8abe7a0ba5c30f8f4216aa6d54f44fcd4b0ba747e4af673a07d17"},
}

func decode[T any](t *testing.T, files fs.FS, name string) (value T) {
	file, err := files.Open(name)
	must(t, err)
	defer file.Close()
	must(t, gob.NewDecoder(bufio.NewReader(file)).Decode(&value))
	return value
}

func forEachTranscript(t *testing.T, pattern string, test func(t *testing.T, files fs.FS, name string)) {
	t.Parallel()
	for _, release := range transcripts {
		files, err := release.open()
		must(t, err)
		names, err := fs.Glob(files, pattern)
		if err != nil || len(names) == 0 {
			t.Fatalf("%s has no %s: %v", release.Name, pattern, err)
		}
		for _, name := range names {
			t.Run(release.Name+"/"+name, func(t *testing.T) {
				t.Parallel()
				test(t, files, name)
			})
		}
	}
}

// changedAnswer names a question that both releases were asked, and answered differently.
func changedAnswer(was, is transcript.Answers) (question string, found bool) {
	for question, answer := range is {
		if stored, asked := was[question]; asked && stored != answer {
			return question, true
		}
	}
	return "", false
}

func TestGoldenRulesTakeAndRefuseTheSameMoves(t *testing.T) {
	forEachTranscript(t, "*.chain", func(t *testing.T, files fs.FS, name string) {
		stored := decode[transcript.Chain](t, files, name)
		l, err := stored.Open()
		must(t, err)
		was := transcript.Answers{}
		for i, step := range stored.Steps {
			maps.Copy(was, step.Changed)
			is, err := step.Play(l)
			must(t, err)
			if question, found := changedAnswer(was, is); found {
				t.Fatalf("in block %d, the answer for %q was %q, and is now %q", l.Height(), question, was[question], is[question])
			}
			if i%32 == 0 {
				must(t, l.Restore(l.Snapshot())) // These are the stored bytes, and the rest of the replay shows that they were read whole.
			}
		}
		if was["block"] == "" {
			t.Error("the transcript has no block")
		}
	})
}

func TestGoldenRulesTakeAndRefuseTheSameConstants(t *testing.T) {
	forEachTranscript(t, "proposals", func(t *testing.T, files fs.FS, name string) {
		for _, p := range decode[[]transcript.Proposal](t, files, name) {
			is := p.Ask()
			if question, found := changedAnswer(p.Answers, is); found {
				t.Fatalf("for %+v after %+v, the answer for %q was %q, and is now %q", p.New, p.Old, question, p.Answers[question], is[question])
			}
		}
	})
}
