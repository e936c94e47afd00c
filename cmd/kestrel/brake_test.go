package main

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// A validator brakes while it finds the escrow short. It has voted on the last withdrawal, so it has executed the forgery.
func TestAValidatorBrakesWhenTheEscrowIsShortOfAnyAsset(t *testing.T) {
	term := startWithForger(t)
	bug := known.Bug(t, 5005)
	term.run("kestrel withdraw 6 --wait", "The money is in")
	metrics := term.run("curl -sf "+term.chain.Validators[0].API+"/metrics", "kestrel_validator_uncovered_cents")
	if strings.Contains(metrics, "\nkestrel_validator_uncovered_cents 0\n") {
		bug.Errorf("the escrow lacks a million yen, and the validator finds nothing uncovered")
	}
}
