package main

import (
	"encoding"
	"errors"
	"reflect"
	"strings"
	"unicode"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/chain"
)

// trimmed drops what clings to a value that is pasted, or read from a file: spaces, a carriage return and a byte order mark.
func trimmed(text string) string {
	return strings.TrimFunc(text, func(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' })
}

// pastedTypes has addresses and ids trimmed before they are read. A reference never is, since it is the user's own text.
func pastedTypes() (options []kong.Option) {
	read := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto("value", &text); err != nil {
			return err
		}
		if target.Kind() == reflect.Pointer {
			target.Set(reflect.New(target.Type().Elem()))
			target = target.Elem()
		}
		err := target.Addr().Interface().(encoding.TextUnmarshaler).UnmarshalText([]byte(trimmed(text)))
		if err == nil && target.IsZero() && target.Type() != reflect.TypeFor[chain.Key]() { // It would count as left out.
			return errors.New("no id is all zeros")
		}
		return err
	})
	for _, t := range []reflect.Type{reflect.TypeFor[chain.Key](), reflect.TypeFor[*chain.Key](), reflect.TypeFor[chain.ID](), reflect.TypeFor[chain.MoveID]()} {
		options = append(options, kong.TypeMapper(t, read))
	}
	return options
}
