package main

import (
	"encoding"
	"errors"
	"fmt"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// given reports whether a flag was typed or came from its variable, and so tells a 0 that was asked for from a flag that was left out.
func given(typed *kong.Context, name string) bool {
	return onLine(typed, name) || slices.ContainsFunc(typed.Flags(), func(flag *kong.Flag) bool {
		return flag.Name == name && slices.ContainsFunc(flag.Envs, func(env string) bool { return os.Getenv(env) != "" })
	})
}

// onLine reports whether a flag was typed.
func onLine(typed *kong.Context, name string) bool {
	return slices.ContainsFunc(typed.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == name })
}

// typedPaths takes an empty path, as from a shell's variable that is not set, for none. The parser would take it for the working directory.
// It is refused if the path is required, or has the tag notempty because something is left undone without it.
func typedPaths() kong.Option {
	usual := kong.NewRegistry().RegisterDefaults().ForNamedType("path", nil)
	return kong.NamedMapper("path", kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		switch {
		case ctx.Scan.Peek().Value != "":
			return usual.Decode(ctx, target)
		case ctx.Value.Required || ctx.Value.Tag.Has("notempty"):
			return errors.New("is empty; name a file or a directory")
		}
		ctx.Scan.Pop()
		return nil
	}))
}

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

var leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*(\d)`)

// typedNumbers reads a whole number with leading zeros as decimal. The parser would take it for octal.
func typedNumbers() kong.Option {
	return kong.OptionFunc(func(k *kong.Kong) (err error) {
		for _, number := range []any{0, int8(0), int16(0), int32(0), int64(0), uint(0), uint8(0), uint16(0), uint32(0), uint64(0)} {
			usual := kong.NewRegistry().RegisterDefaults().ForType(reflect.TypeOf(number))
			decimal := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
				if text, ok := ctx.Scan.Peek().Value.(string); ok {
					ctx.Scan.PushTyped(leadingZeros.ReplaceAllString(text, "$1$2"), ctx.Scan.Pop().Type)
				}
				return usual.Decode(ctx, target)
			})
			err = errors.Join(err, kong.KindMapper(reflect.TypeOf(number).Kind(), decimal).Apply(k))
		}
		return err
	})
}

// BeforeReset is kong's hook. The parser lets a flag's last value replace the others, so this refuses a flag that is
// typed with two values, unless it collects them all.
func (*commands) BeforeReset(typed *kong.Context) error {
	first := map[*kong.Flag]string{}
	for i, step := range typed.Path {
		if step.Flag == nil || collects(step.Flag) {
			continue
		}
		before := typed.Path[i-1].Remainder() // The first step is the program's name.
		value := typedValue(step.Flag, before[:max(0, len(before)-len(step.Remainder()))])
		if earlier, again := first[step.Flag]; again && earlier != value {
			return fmt.Errorf("--%s is given twice, and takes one value; leave one out", step.Flag.Name)
		}
		first[step.Flag] = value
	}
	return nil
}

// typedValue is what the words of one use of a flag give it, whether they have its short name or its long one.
func typedValue(flag *kong.Flag, words []string) string {
	name, value, found := strings.Cut(strings.Join(words, "="), "=")
	if !found {
		value = "true"
	}
	if name == "--no-"+flag.Name {
		return "not " + value
	}
	return value
}

// collects reports whether each use of a flag adds to its value. The bytes of a file or a text are one value.
func collects(flag *kong.Flag) bool {
	kind := flag.Target.Type()
	_, isText := reflect.TypeAssert[encoding.TextUnmarshaler](reflect.New(kind))
	return flag.IsCumulative() && !isText && kind.Elem().Kind() != reflect.Uint8
}

// AfterApply is kong's hook. It refuses an empty address to listen on, which would be some port on every interface.
func (*commands) AfterApply(typed *kong.Context) error {
	for _, flag := range typed.Flags() {
		if strings.HasSuffix(flag.Name, "listen") && flag.Default != "" && flag.Target.IsZero() {
			return fmt.Errorf("--%s is empty; give a host and a port, such as %s", flag.Name, flag.Default)
		}
	}
	return nil
}
