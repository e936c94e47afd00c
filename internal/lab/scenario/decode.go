package scenario

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/kestrel-bridge/kestrel/internal/lab/setting"
	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
)

// Error is a mistake in a scenario.
type Error struct {
	Line    int    // 0 if it concerns a key that is absent
	Key     string // such as attack[2].lie_at
	Problem string
}

func (e *Error) Error() string {
	text := e.Problem
	if e.Key != "" {
		text = e.Key + ": " + text
	}
	if e.Line > 0 {
		text = fmt.Sprintf("line %d: %s", e.Line, text)
	}
	return text
}

// document is a TOML text that knows the line of each key. It is decoded here
// rather than by the library, because a scenario may write 4e9 for an integer
// and one value for a list, and because mistakes that are found only after
// decoding must still name their line.
type document struct {
	root  map[string]any
	lines map[string]int
}

func readDocument(text []byte) (*document, error) {
	text = textfile.Decode(text)
	d := &document{lines: map[string]int{}}
	if err := toml.Unmarshal(text, &d.root); err != nil {
		e := &Error{Problem: strings.TrimPrefix(err.Error(), "toml: ")}
		if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
			e.Line, _ = syntax.Position()
		}
		return nil, e
	}
	var p unstable.Parser
	p.Reset(text)
	table, counts := "", map[string]int{}
	for p.NextExpression() {
		switch n := p.Expression(); n.Kind {
		case unstable.Table, unstable.ArrayTable:
			var line int
			table, line = d.noteKey(&p, "", n)
			if n.Kind == unstable.ArrayTable {
				counts[table]++
				table = item(table, counts[table]-1)
				d.lines[table] = line
			}
		default:
			key, _ := d.noteKey(&p, table, n)
			d.noteValue(&p, key, n.Value())
		}
	}
	return d, nil
}

func (d *document) noteKey(p *unstable.Parser, path string, n *unstable.Node) (key string, line int) {
	for parts := n.Key(); parts.Next(); {
		path, line = member(path, string(parts.Node().Data)), p.Shape(parts.Node().Raw).Start.Line
		d.lines[path] = cmp.Or(d.lines[path], line)
	}
	return path, line
}

func (d *document) noteValue(p *unstable.Parser, path string, n *unstable.Node) {
	for i, children := 0, n.Children(); children.Next(); i++ {
		switch child := children.Node(); {
		case n.Kind == unstable.InlineTable:
			key, _ := d.noteKey(p, path, child)
			d.noteValue(p, key, child.Value())
		case child.Kind == unstable.String:
			d.lines[item(path, i)] = p.Shape(child.Raw).Start.Line
		default:
			d.noteValue(p, item(path, i), child)
		}
	}
}

func member(path, key string) string { return strings.TrimPrefix(path+"."+key, ".") }

func item(path string, i int) string { return fmt.Sprintf("%s[%d]", path, i+1) }

// has reports whether the text states a key.
func (d *document) has(path string) bool { return d.ownLine(path) > 0 }

var itemNumber = regexp.MustCompile(`\[[0-9]+\]`)

// findInAnyItem finds a key such as fault.epoch, in whichever table of a list states it.
func (d *document) findInAnyItem(key string) (path string, found bool) {
	for _, path := range slices.Sorted(maps.Keys(d.lines)) {
		if itemNumber.ReplaceAllString(path, "") == key {
			return path, true
		}
	}
	return "", false
}

// ownLine allows for one table written where a list of them may stand.
func (d *document) ownLine(path string) int {
	return cmp.Or(d.lines[path], d.lines[strings.Replace(path, "[1]", "", 1)])
}

// line is the line of a key, or else of the nearest table around it.
func (d *document) line(path string) int {
	for path != "" {
		if line := d.ownLine(path); line > 0 {
			return line
		}
		path = path[:max(strings.LastIndexAny(path, ".["), 0)]
	}
	return 0
}

func (d *document) errorf(path, format string, args ...any) error {
	return &Error{d.line(path), path, fmt.Sprintf(format, args...)}
}

// locate gives a mistake that another package found its line.
func (d *document) locate(err error) error {
	if bad, ok := errors.AsType[*setting.Error](err); ok {
		return d.errorf(bad.Key, "%s", bad.Problem)
	}
	return err
}

// decode stores a value in what out points to. Absent keys are left as they are.
func (d *document) decode(path string, in any, out reflect.Value) error {
	if word, ok := out.Addr().Interface().(encoding.TextUnmarshaler); ok {
		if err := word.UnmarshalText(fmt.Append(nil, in)); err != nil {
			return d.errorf(path, "%v", err)
		}
		return nil
	}
	switch out.Kind() {
	case reflect.Pointer:
		out.Set(reflect.New(out.Type().Elem()))
		return d.decode(path, in, out.Elem())
	case reflect.Struct:
		return d.decodeTable(path, in, out)
	case reflect.Map: // Its keys are decoded later.
		if _, ok := in.(map[string]any); !ok {
			return d.errorf(path, "must be one table of keys")
		}
		out.Set(reflect.ValueOf(in))
		return nil
	case reflect.Slice:
		return d.decodeList(path, in, out)
	}
	if want, ok := decodeScalar(in, out); !ok {
		return d.errorf(path, "%#v is not %s", in, want)
	}
	return nil
}

func (d *document) decodeTable(path string, in any, out reflect.Value) error {
	table, ok := in.(map[string]any)
	if !ok {
		return d.errorf(path, "must be one table of keys")
	}
	fields := map[string]reflect.Value{}
	for _, f := range reflect.VisibleFields(out.Type()) {
		if name, _, _ := strings.Cut(f.Tag.Get("toml"), ","); name != "" && name != "-" {
			fields[name] = out.FieldByIndex(f.Index)
		}
	}
	byLine := func(a, b string) int { return d.line(member(path, a)) - d.line(member(path, b)) }
	for _, key := range slices.SortedFunc(maps.Keys(table), byLine) {
		field, ok := fields[key]
		if !ok {
			return d.errorf(member(path, key), "unknown key; use one of %s", strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		if err := d.decode(member(path, key), table[key], field); err != nil {
			return err
		}
	}
	return nil
}

func (d *document) decodeList(path string, in any, out reflect.Value) error {
	list, ok := in.([]any)
	if !ok {
		out.Set(reflect.MakeSlice(out.Type(), 1, 1))
		return d.decode(path, in, out.Index(0))
	}
	out.Set(reflect.MakeSlice(out.Type(), len(list), len(list)))
	for i, value := range list {
		if err := d.decode(item(path, i), value, out.Index(i)); err != nil {
			return err
		}
	}
	return nil
}

// decodeScalar says what it wanted. No number in a scenario is negative.
func decodeScalar(in any, out reflect.Value) (want string, ok bool) {
	if k := out.Kind(); k == reflect.Bool || k == reflect.String {
		ok = reflect.TypeOf(in).Kind() == k
		if ok {
			out.Set(reflect.ValueOf(in).Convert(out.Type()))
		}
		return "a " + k.String(), ok
	}
	whole, isWhole := in.(int64)
	number, isNumber := in.(float64)
	if isWhole {
		number, isNumber = float64(whole), true
	} else if isNumber && number == math.Trunc(number) && number < math.MaxInt64 {
		whole, isWhole = int64(number), true
	}
	switch {
	case out.CanFloat():
		out.SetFloat(number)
		return "a number of 0 or more", isNumber && number >= 0 && !math.IsInf(number, 0)
	case out.CanInt():
		out.SetInt(whole)
		ok = out.Int() == whole
	default:
		out.SetUint(uint64(whole))
		ok = out.Uint() == uint64(whole)
	}
	return "a whole number from 0 to 2^" + strconv.Itoa(out.Type().Bits()-1), ok && isWhole && whole >= 0
}
