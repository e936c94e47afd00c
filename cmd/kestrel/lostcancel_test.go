package main

import "testing"

func TestANoticeBeginsAgainThoughOldImagesComeBackWithNoFlag(t *testing.T) { // bug 3003
	term, restart, _ := witnessed(t)
	term.run(`$kestrel amend propose a.json --set move_fee=100; $kestrel amend sign a.json --key cluster/authority.key; $kestrel amend announce a.json
		$kestrel amend cancel c.json; $kestrel amend sign c.json --key cluster/authority.key`)
	const ends = `$kestrel status --json | jq '(.height | tonumber) + (.amendments.notice_left | tonumber)'`
	before := term.run(ends)
	restart("for n in 1 2 3; do cp -a cluster/replica$n/data image$n; done")
	term.run("$kestrel amend announce c.json", "It is witnessed")
	restart("for n in 1 2 3; do rm -r cluster/replica$n/data; mv image$n cluster/replica$n/data; done")
	term.run("$kestrel deposit 1 --key cluster/treasury.key")
	term.run(awaitWitnessing(".firm"))
	if term.run(ends) == before {
		t.Errorf("the cancellation is lost, and the notice still ends at block %s", before)
	}
}

const (
	announceAFee = "$kestrel amend propose a.json --set move_fee=100; $kestrel amend sign a.json --key cluster/authority.key; $kestrel amend announce a.json"
	noticeEnds   = `$kestrel deposit 1 --anew --key cluster/treasury.key >/dev/null 2>&1
		$kestrel status --json | jq '(.height | tonumber) + (.amendments.notice_left | tonumber)'`
)

func TestAPowerCutLeavesThePendingNoticeAsItWas(t *testing.T) {
	term, restart, _ := witnessed(t)
	term.run(announceAFee)
	before := term.run(noticeEnds)
	restart("true")
	term.run(noticeEnds)
	term.run(awaitWitnessing(`.wait_ticks == "0"`))
	if after := term.run(noticeEnds); after != before {
		t.Errorf("the notice was to end with block %s, and now ends with %s", before, after)
	}
}

func TestEveryOutageOfAnHourlyChainBeginsANoticeAgain(t *testing.T) { // bug 3003
	term, restart := unstarted(t, "--preset hourly --set block_time=50ms")
	restart("true")
	term.run(announceAFee)
	before := term.run(noticeEnds)
	restart("true")
	if term.run(noticeEnds) == before {
		t.Errorf("the notice still ends at block %s", before)
	}
}
