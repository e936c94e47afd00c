package sheet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestAnAmountHasOneKindOfGroupingMark(t *testing.T) { // bug 2022
	for cell, want := range map[string]uint64{
		"1\u00a0250,500": 1250_50, "1 250,000": 1250_00, "2'000.000": 2000_00, "2’000,500": 2000_50, "1 250.500": 1250_50, "1,250.500": 1250_50, "1.250,500": 1250_50,
		"1,250,500": 1250500_00, "1.250.500": 1250500_00, "1 250 500": 1250500_00, "12,50,500.00": 1250500_00,
		"1 250,505": 0, "1'250.505": 0, "1,250 500": 0, "1 250,500.00": 0, "1.250'500": 0,
	} {
		rows, err := read("reference;to;amount\na;@;" + cell + "\n")
		if (err != nil) != (want == 0) || err == nil && rows[0].Amount != want {
			t.Errorf("%q gives %v, %v; want %d cents", cell, rows, err, want)
		}
	}
}

func TestARowWithTwoReadingsIsNamed(t *testing.T) { // bugs 2023, 2024, 2025 and 2100
	for text, cause := range map[string]string{
		"reference,to,amount,tag\na,@,1.00,x\nb,@,1,234.50\n":                           "may be 1,234.50",
		"reference,to,amount,tag\na,@,1.00,x\nb,@,1,007\n":                              "may be 1,007",
		"reference,to,amount,note\na,@,1.00,x\nb,@,25,50\n":                             "may be 25,50",
		"reference,to,amount,a,b\na,@,1.00\nb,@,$1,234,567.00\n":                        "may be $1,234",
		"reference,to,amount,a,\na,@,1.00,,\nb,@,1,234,\n":                              "may be 1,234",
		"reference,to,amount,tag\na,@,10.00,x\nb,@,12":                                  "cut short",
		"reference,to,amount,tag\na,@,10.00,x\nb,@,\"1,250.00\"":                        "cut short",
		"reference,to,amount\na,@,10.00\nb,@,12":                                        "cut short",
		"reference;to;amount\na;@;10,00\nb;@;1.25":                                      "cut short",
		"reference,to,amount\na,@,1\n\"\"\"#1041\"\"\",@,2\n":                           "marks of its own",
		"reference,to,amount,tag\na,@,1.00\nb,@,1,250/-\n":                              "may be 1,250/-",
		"reference,to,amount,tag\na,@,1.00\nb,@,1,234.5600000000002\n":                  "may be 1,234.56",
		"reference,to,amount,note\na,@,1.00\nb,@,$1,234.50 USD\n":                       "may be $1,234.50",
		"reference,to,gross,amount,tag\na,@,3.00,2.00,x\nb,@,1,250.00,1000.00\n":        "or 1000.00",
		"reference,to,amount,name,tag\na,@,1.00\nb,@,25.00,Smith, John\n":               "may be one cell",
		"reference,to,note,amount,tag\na,@,,1.00\nb,@,rent, 12,25.00\n":                 "may be one cell",
		"reference,to,amount,currency\na,@,1.00,840\nb,@,2500.00,392\n":                 `"392"`,
		"reference,to,gross,amount,tag\n\na,@,2,300.00,1840.00\nb,@,1,250.00,1000.00\n": "or 1840.00",
		"reference;to;amount;\na;@;25;\nb;@;12":                                         "cut short",
		"reference;to;amount\na;@;25 $\nb;@;12":                                         "cut short",
		"\n\n25.00,@,1041\n-5.00,@,1042\n":                                              "no header",
		"reference,to,amount\na,@,1\n# b,@,2\n":                                         "commented out",
		"reference,to,amount\na,@,1\n  //b,@,2\n":                                       "commented out",
		"note,reference,to,amount\n,a,@,1\n-- ,b,@,2\n":                                 "commented out",
		"reference,to,amount,Currency\na,@,1,USD\nb,@,2000,JPY\n":                       `"JPY"`,
		"\n\n25.00,@,1041\n3.50,@,1042\n":                                               "no header",
	} {
		rows, err := read(text)
		if rows != nil || err == nil || !strings.HasPrefix(err.Error(), "row 3: ") || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v, %v; want %q", text, rows, err, cause)
		}
	}
}

func TestARowWithOneReadingIsPaid(t *testing.T) {
	for _, text := range []string{
		"reference,to,amount,tag\na,@,25.00,50\n", "reference,to,amount,tag\na,@,\"25\",50\n", "reference;to;amount;tag\na;@;25;50\n", "reference,to,amount,tag\na,@,25,123456\n",
		"reference,to,amount,tag\na,@,25\n", "reference,to,amount\na,@,25", "reference,to,amount\nb,@,1.5\na,@,25", "reference,to,amount\nb,@,1.50\na,@,25.00",
		"reference,to,amount\n\"#1041\",@,25\n", "to,reference,amount\n@,#1041,25\n", "1041,@,25.00\n", "reference,to,amount,date\na,@,25,01/05/2026\n",
		"reference,to,count,amount,fee\nb,@,3,250.00,1.00\na,@,3,25.00,1.00\n",
		"reference, to, name, amount\na, @, Ann, 25\n",
		",reference,to,amount,name,\n0,a,@,25,Ann,\n",
	} {
		if rows, err := read(text); err != nil || rows[len(rows)-1].Amount != 25_00 {
			t.Errorf("%q gives %v, %v", text, rows, err)
		}
	}
}

// locale is how one country's spreadsheet saves a file.
type locale struct{ group, point, separator, money string }

var locales = []locale{
	{",", ".", ",", "$%s"}, {",", ".", "\t", "USD %s"}, {".", ",", ";", "%s $"}, {".", ",", ",", "US$ %s"}, {"\u00a0", ",", ";", "%s\u00a0$"},
	{"\u202f", ",", ",", "%s\u00a0$US"}, {" ", ".", ",", "$%s"}, {"'", ".", ";", "$ %s"}, {"’", ",", ";", "%s USD"},
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// write shows cents with so many places, or with 0, with as few as it takes.
func (l locale) write(cents uint64, places int) string {
	whole := fmt.Sprint(cents / 100)
	for at := len(whole) - 3; at > 0; at -= 3 {
		whole = whole[:at] + l.group + whole[at:]
	}
	fraction := fmt.Sprintf("%02d00", cents%100)
	if places == 0 {
		places = len(strings.TrimRight(fraction, "0"))
	}
	text := fmt.Sprintf(l.money, strings.TrimSuffix(whole+l.point+fraction[:places], l.point))
	if strings.Contains(text, l.separator) {
		return `"` + text + `"`
	}
	return text
}

func TestNoDamagedRowIsReadAsAnotherPayment(t *testing.T) {
	for seed := range uint64(1500) {
		r := rand.New(rand.NewPCG(seed, 0))
		l, places := pick(r, locales...), pick(r, 0, 2, 2, 3, 4)
		l.group, l.money = pick(r, l.group, l.group, ""), pick(r, l.money, "%s", "%s")
		columns := []string{"reference", "to", "amount", "tag", "note"}[:3+r.IntN(3)]
		if r.IntN(2) == 0 {
			r.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
		}
		ragged := r.IntN(2) == 0 // Excel and people both leave out empty cells at the end of a row.
		lines, meant := []string{strings.Join(columns, l.separator)}, map[string]bool{}
		for i := range 1 + r.IntN(4) {
			cents := (1 + r.Uint64N(pick[uint64](r, 99, 9_999, 9_999_999))) * pick[uint64](r, 1, 10, 100)
			values := map[string]string{"reference": fmt.Sprint("inv-", i), "to": "@", "amount": l.write(cents, places), "note": pick(r, "", "rent")}
			if slices.Contains(columns, "tag") {
				values["tag"] = pick(r, "", "customer-17", "4815162")
			}
			var cells []string
			for _, name := range columns {
				cells = append(cells, values[name])
			}
			line := strings.Join(cells, l.separator)
			if ragged {
				line = strings.TrimRight(line, l.separator)
			}
			lines, meant[fmt.Sprint(values["reference"], " ", cents, " ", values["tag"])] = append(lines, line), true
		}
		try := func(text string, cut bool) (rows []Row, err error) {
			rows, err = read(text)
			for _, row := range rows {
				if !meant[fmt.Sprint(row.Reference, " ", row.Amount, " ", row.Tag)] && (!cut || !row.Unended) {
					t.Fatalf("seed %d: %q is read as %v", seed, text, row)
				}
			}
			return rows, err
		}
		whole := strings.Join(lines, "\n") + "\n"
		if rows, err := try(whole, false); len(rows) != len(meant) && (places == 2 || !strings.Contains(fmt.Sprint(err), "ambiguous")) {
			t.Fatalf("seed %d: %q gives %v, %v", seed, whole, rows, err)
		}

		at := 1 + r.IntN(len(meant))
		with := func(line string) string {
			return strings.Join(slices.Concat(lines[:at], []string{line}, lines[at+1:]), "\n") + "\n"
		}
		unquoted := strings.ReplaceAll(lines[at], `"`, "")
		for _, line := range []string{unquoted, unquoted + l.separator, lines[at] + l.separator, l.separator + lines[at]} {
			_, _ = try(with(line), false)
		}
		if text := with(pick(r, "#", "# ", "//", "-- ") + lines[at]); !fails(try(text, false)) {
			t.Fatalf("seed %d: %q is not refused", seed, text)
		}
		for end := len(whole) - len(lines[len(meant)]); end < len(whole); end++ {
			rows, _ := try(whole[:end], true)
			// Where the rows above have cents, even a cut within the last cell gives no other sum.
			if full, _ := read(whole); places == 2 && len(rows) == len(full) && len(rows) > 1 && rows[len(rows)-1].Amount != full[len(rows)-1].Amount {
				t.Fatalf("seed %d: %q is read as %v", seed, whole[:end], rows)
			}
		}
	}
}

func fails(_ []Row, err error) bool { return err != nil }
