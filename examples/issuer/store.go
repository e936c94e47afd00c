package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"syscall"

	"github.com/kestrel-bridge/kestrel/client"
)

// This file stands in for a database.

// save replaces the books whole, and returns once a power cut could not undo that.
// It ends the program if it fails, since nothing may be done that the books do not show.
func (b *books) save() {
	text, err := json.Marshal(b)
	must(err)
	must(errors.Join(client.CheckOutput("books.new"), client.CheckOutput("books.json")))
	file, err := os.Create("books.new")
	must(err)
	_, err = file.Write(text)
	must(errors.Join(err, file.Sync(), file.Close()))
	must(os.Rename("books.new", "books.json"))
	dir, err := os.Open(".")
	must(err)
	must(errors.Join(dir.Sync(), dir.Close()))
}

// load leaves the value as it is if there is no such file.
func load(name string, value any) error {
	text, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(text, value); err != nil {
		return fmt.Errorf("reading %s: %w", name, err)
	}
	return nil
}

// lockDirectory keeps a second issuer away from the books, for as long as this one runs.
func lockDirectory() error {
	dir, err := syscall.Open(".", syscall.O_RDONLY, 0)
	if err == nil && syscall.Flock(dir, syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return errors.New("another issuer is running in this directory")
	}
	return err
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
