package main

import (
	"crypto"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/signer"
)

type keyCmd struct {
	New  keyNewCmd  `cmd:"" help:"Make a key file that only you can read, and print its address."`
	Show keyShowCmd `cmd:"" help:"Print the address of a key file, or of a public key in PEM."`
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
func (c *keyShowCmd) Run() error { return c.print(readKeyFile(c.File)) }

func (f keyFile) print(key crypto.Signer, err error) error {
	if err != nil {
		return err
	}
	if f.JSON {
		return printJSON(map[string]chain.Key{"key": signer.KeyOf(key)})
	}
	_, err = fmt.Println(signer.KeyOf(key))
	return err
}
