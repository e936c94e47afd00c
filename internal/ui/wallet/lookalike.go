package wallet

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// latinTwins has each Cyrillic and Greek letter that is drawn as a Latin one.
var latinTwins = func() map[rune]rune {
	twins := map[rune]rune{}
	for others, latin := range map[string]string{
		"\u0410\u0412\u0421\u0415\u041d\u0406\u0408\u041a\u041c\u041e\u0420\u0405\u0422\u0425\u0423": "ABCEHIJKMOPSTXY",
		"\u0430\u0441\u0501\u0435\u04bb\u0456\u0458\u043e\u0440\u051b\u0455\u051d\u0445\u0443":       "acdehijopqswxy",
		"\u0391\u0392\u0395\u0397\u0399\u039a\u039c\u039d\u039f\u03a1\u03a4\u03a7\u03a5\u0396":       "ABEHIKMNOPTXYZ",
		"\u03bf\u03bd": "ov",
	} {
		for i, r := range []rune(others) {
			twins[r] = rune(latin[i])
		}
	}
	return twins
}()

// looks is the same for references that a person could take for one. They may differ by
// such letters, by the width or the style of a character, by the kind of a dash or a space, or by what nobody sees.
func looks(reference string) string {
	return strings.Join(strings.Fields(strings.Map(func(r rune) rune {
		switch {
		case r < unicode.MaxASCII:
			return r
		case latinTwins[r] != 0:
			return latinTwins[r]
		case unicode.Is(unicode.Dash, r):
			return '-'
		case unicode.In(r, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector):
			return -1
		}
		return r
	}, norm.NFKD.String(reference))), " ")
}
