package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

// askAtTerminal has a wallet put its questions to its owner. An answer rests on the warnings before the question,
// so if the wallet's notes go elsewhere, each question begins with those that were made since the last.
func askAtTerminal(w *wallet.Wallet) {
	unseen := new(unseenNotes)
	if !goesWithQuestions(w.Notes) {
		w.Notes = io.MultiWriter(unseen, w.Notes)
	}
	w.Confirm = func(ctx context.Context, question string) bool { return confirm(ctx, unseen.take()+question) }
}

func goesWithQuestions(notes io.Writer) bool {
	file, isFile := notes.(*os.File)
	if !isFile {
		return false
	}
	theirs, err := file.Stat()
	questions, questionsErr := os.Stderr.Stat()
	return err == nil && questionsErr == nil && os.SameFile(theirs, questions)
}

// unseenNotes keeps notes for the next question. It is safe for concurrent use.
type unseenNotes struct {
	mu   sync.Mutex
	text strings.Builder
}

func (n *unseenNotes) Write(note []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.text.Write(note)
}

func (n *unseenNotes) take() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	defer n.text.Reset()
	return n.text.String()
}

// confirm asks at the terminal. Ctrl-C is a no.
func confirm(ctx context.Context, question string) bool {
	fmt.Fprintf(os.Stderr, "%s [y/N] ", question)
	typed := make(chan string, 1)
	go func() {
		var word string
		_, _ = fmt.Scanln(&word) // an empty line is a no
		typed <- word
	}()
	select {
	case word := <-typed:
		return strings.HasPrefix(strings.ToLower(word), "y")
	case <-ctx.Done():
		return false
	}
}
