package main

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
)

func TestNothingIsDepositedOnAValidatorsWordAfterTheGuestHasLostMoney(t *testing.T) { // bug 2890
	c := startFaulty(t, abi.FirstContract)
	c.send(c.treasury, guesttest.RejectDeposit.Call(0, 0))
	lost := c.send(c.user, chain.Deposit{To: chain.KeyOf(c.user), Amount: 700_00})
	c.awaitAlarm("$700.00")
	c.awaitRecord(int(lost.Message.Epoch))
	validator := c.chain.Validators[0]
	c.awaitStatus(validator, func(s *api.WatcherStatus) bool {
		return s.GetAlarm() != "" || s.GetReady() && !s.Checking && s.ConfirmedEpoch >= lost.Message.Epoch
	})
	stdout, stderr, _ := c.try("kestrel deposit 1 --watchers " + validator.API)
	if said := stdout + stderr; strings.Contains(said, "Saved in block") {
		t.Errorf("the deposit is saved")
	} else if !strings.Contains(said, "nothing was deposited") {
		t.Errorf("it says: %s", said)
	}
}
