// Package daemon is what replicas, validators and providers have in common:
// how they are configured, how they log, and how they serve HTTP to strangers.
//
// A daemon's settings are the fields of one struct. The field DataDir is the flag
// --data-dir, the variable KESTREL_DAEMON_DATA_DIR, and the key data_dir of the
// file that --config names. A flag beats a variable, which beats the file.
// An empty variable counts as none.
package daemon

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"

	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
)

// ConfigFile is the type of a command's --config flag. Each key of the TOML
// file that it names stands in for a flag of that command. Relative paths in
// the file start from its directory.
type ConfigFile string

// BeforeResolve is kong's hook; it reads the file.
func (ConfigFile) BeforeResolve(ctx *kong.Context, trace *kong.Path) error {
	if !slices.Contains(ctx.Flags(), trace.Flag) {
		return nil // the flag of another command, set by the same variable
	}
	path := fmt.Sprint(ctx.FlagValue(trace.Flag))
	values, err := readTOML(path)
	if err != nil {
		return err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	flags, known := map[string]*kong.Flag{}, []string{}
	for _, flag := range ctx.Selected().Flags {
		if flag != trace.Flag {
			flags[keyOf(flag)] = flag
		}
		if flag != trace.Flag && !flag.Hidden {
			known = append(known, keyOf(flag))
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		flag, ok := flags[key]
		if !ok {
			return fmt.Errorf("%s: unknown key %q; the keys are %s", path, key, strings.Join(slices.Sorted(slices.Values(known)), ", "))
		}
		values[key], err = asFlag(flag, values[key], dir)
		if err != nil {
			return fmt.Errorf("%s: %s %w", path, key, err)
		}
	}
	ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		var value any // nil leaves the flag as it is
		if !slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
			value = values[keyOf(flag)]
		}
		return value, nil
	}))
	return nil
}

// OwnVariables gives the settings of each command that takes a ConfigFile
// variables that no other command reads. Users export KESTREL_KEY and
// KESTREL_REPLICAS for their wallets, and a daemon that is started in the same
// shell must not take their key, or follow their chain.
func OwnVariables() kong.Option {
	isConfig := func(flag *kong.Flag) bool { return flag.Target.Type() == reflect.TypeFor[ConfigFile]() }
	return kong.PostBuild(func(k *kong.Kong) error {
		for _, command := range k.Model.Children {
			if !slices.ContainsFunc(command.Flags, isConfig) {
				continue
			}
			for _, flag := range command.Flags {
				flag.Envs = []string{variableOf(keyOf(flag))}
				flag.Tag.Envs = flag.Envs
				if os.Getenv(flag.Envs[0]) == "" { // The parser would take an empty variable for a value.
					_ = os.Unsetenv(flag.Envs[0]) // It fails only for a malformed name.
				}
			}
		}
		return nil
	})
}

func variableOf(key string) string { return "KESTREL_DAEMON_" + strings.ToUpper(key) }

func keyOf(flag *kong.Flag) string { return strings.ReplaceAll(flag.Name, "-", "_") }

func readTOML(path string) (map[string]any, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("reading the settings: %w; give --config a file such as those that kestrel init writes", err)
	}
	values := map[string]any{}
	err = toml.Unmarshal(text, &values)
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := syntax.Position()
		return nil, fmt.Errorf("%s:%d: %w\n%s", path, line, err, syntax.String())
	}
	return values, err
}

// asFlag writes a value of the file as it would be given on the command line,
// and checks that the flag takes it.
func asFlag(flag *kong.Flag, value any, dir string) (string, error) {
	text := fmt.Sprint(value)
	switch value := value.(type) {
	case float64:
		text = strconv.FormatFloat(value, 'f', -1, 64) // A sum of dollars has no exponent.
	case map[string]any:
		return "", errors.New("is a table; write it as key = value")
	case []any:
		if !flag.IsSlice() {
			return "", errors.New("is a list; give it one value")
		}
		items := make([]string, len(value))
		for i, item := range value {
			items[i] = fmt.Sprint(item)
		}
		text = kong.JoinEscaped(items, ',')
	}
	if flag.Tag.Type == "path" && text != "" && !filepath.IsAbs(text) {
		// A home differs between users. Either reading could lead a daemon away from the data that it has.
		if text == "~" || strings.HasPrefix(text, "~/") {
			return "", fmt.Errorf("cannot be %q, since no shell expands ~ in this file; write the whole path", text)
		}
		text = filepath.Join(dir, text)
	}
	trial, target := *flag.Value, reflect.New(flag.Target.Type()).Elem()
	if err := trial.Parse(kong.Scan().PushTyped(text, kong.FlagValueToken), target); err != nil {
		return "", fmt.Errorf("cannot be %q (%w)", text, err)
	}
	return text, nil
}

// KeyError is a setting that is missing or wrong.
type KeyError struct {
	Key     string // as in the file
	Problem string // what is wrong, and the remedy
}

func (e *KeyError) Error() string {
	return fmt.Sprintf("%s (--%s, %s): %s", e.Key, strings.ReplaceAll(e.Key, "_", "-"), variableOf(e.Key), e.Problem)
}

// BadKey returns a KeyError.
func BadKey(key, format string, args ...any) error {
	return &KeyError{key, fmt.Sprintf(format, args...)}
}
