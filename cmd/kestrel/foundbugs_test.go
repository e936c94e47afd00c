package main

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// foundTwice founds a chain for real money, and pays from it. It then empties the disks, runs a script, and tries to found it again.
// It reports whether the same named payment is then made once more.
func foundTwice(t *testing.T, script string) (paysAgain bool) {
	term, restart := unstarted(t, "--no-trial --without uplink")
	restart("cp -a cluster/authority.key.issued early")
	term.run("$kestrel found", "is founded")
	pay := awaitReadyz("ready") + "; " + inNewBox + "$kestrel pay " + term.run("$kestrel key new shop.key") + " 10 --reference invoice"
	pay = "KESTREL_KEY=cluster/treasury.key; " + pay
	term.run(pay, "Saved in block")
	term.run(pay, "already made this move")

	restart("rm -r cluster/replica?/data cluster/authority.key.issued; " + script)
	if _, stderr, err := term.try("$kestrel found"); err != nil {
		term.expect("kestrel found", stderr, []string{"--again"})
		return false
	}
	return !strings.Contains(term.run(pay, "Saved in block"), "already made this move")
}

func TestAnEarlyCopyOfTheAuthoritysRecordDoesNotFoundAChainAgain(t *testing.T) {
	if bug := known.Bug(t, 743); foundTwice(t, "mv early cluster/authority.key.issued") {
		bug.Errorf("it is founded again without --again, and the invoice is paid in both histories")
	}
}

func TestARecordInWhichEveryReplicaIsCertifiedAnewDoesNotFoundAChainAgain(t *testing.T) {
	const certify = `for i in 1 2 3; do in=cluster/replica$i/credentials; rm $in/replica.key
		$kestrel certify $($kestrel key new $in/replica.key) --replica $i --of 3 --generation 1 >$in/certificate.json; done`
	if bug := known.Bug(t, 821); foundTwice(t, certify) {
		bug.Errorf("it is founded again without --again, and the invoice is paid in both histories")
	}
}

func TestOneKeyCannotTakeOverANewChainForRealMoney(t *testing.T) {
	term, restart := unstarted(t, "--no-trial --without uplink")
	bug := known.Bug(t, 5490)
	restart("true")
	term.run("$kestrel found; "+awaitReadyz("ready"), "is founded")
	thief := term.run("$kestrel key new thief.key")
	term.run("$kestrel amend propose a.json --quorum 1 --council " + thief + "; $kestrel amend sign a.json --key cluster/authority.key")
	if stdout, stderr, err := term.try("$kestrel amend announce a.json"); err == nil {
		bug.Errorf("the authority's key alone has given notice that a stranger becomes the council: %s", stdout)
	} else {
		term.expect("kestrel amend announce", stderr, []string{"quorum"})
	}
}
