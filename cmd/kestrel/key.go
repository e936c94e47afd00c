package main

import (
	"crypto/ed25519"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

type keyCmd struct {
	New  keyNewCmd  `cmd:"" help:"Make a key file that only you can read, and print its address."`
	Show keyShowCmd `cmd:"" help:"Print the address of a key file."`
}

type keyFile struct {
	File string `arg:"" type:"path" help:"The key file."`
	jsonFlag
}

type (
	keyNewCmd  struct{ keyFile }
	keyShowCmd struct{ keyFile }
)

func (c *keyNewCmd) Run() error  { return c.print(client.NewKey(c.File)) }
func (c *keyShowCmd) Run() error { return c.print(client.ReadKey(c.File)) }

func (f keyFile) print(secret ed25519.PrivateKey, err error) error {
	if err != nil {
		return err
	}
	if f.JSON {
		return printJSON(map[string]chain.Key{"key": chain.KeyOf(secret)})
	}
	_, err = fmt.Println(chain.KeyOf(secret))
	return err
}
