package main

import (
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
)

// typedLists lets a list be typed as people write one, with spaces after its commas and perhaps a comma at its end.
// An empty item elsewhere stays, since a list of replicas is in the order of their numbers.
func typedLists() kong.Option {
	return kong.TypeMapper(reflect.TypeFor[[]string](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		var list string
		if err := ctx.Scan.PopValueInto("list", &list); err != nil {
			return err
		}
		for _, item := range kong.SplitEscaped(strings.TrimSpace(list), ',') {
			target.Set(reflect.Append(target, reflect.ValueOf(strings.TrimSpace(item))))
		}
		return nil
	}))
}
