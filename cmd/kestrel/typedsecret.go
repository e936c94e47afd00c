package main

import (
	"errors"
	"os"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/client"
)

var errTypedSecret = errors.New("this command was given your secret key in place of an id, a tag or some data, " +
	"and anyone who read it could take your money; nothing was sent")

// refuseTypedSecret stops a command that has the digits of its own key file in any argument, or in the variable of a flag.
// An id has as many digits as a key, and a command sends it to replicas and watchers.
func refuseTypedSecret(cli *kong.Context) error {
	typed, keyFile := slices.Clone(cli.Args), ""
	for _, flag := range cli.Flags() {
		if flag.Name == "key" {
			keyFile, _ = flag.Target.Interface().(string)
		}
		for _, name := range flag.Envs {
			typed = append(typed, os.Getenv(name))
		}
	}
	if !isRegular(keyFile) { // A pipe can be read only once.
		return nil
	}
	// A file that holds no secret is for the command to judge.
	if secret, err := client.ReadKey(keyFile); err == nil && slices.ContainsFunc(typed, func(text string) bool { return client.HoldsSecret(secret, text) }) {
		return errTypedSecret
	}
	return nil
}

func isRegular(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}
