package main

import "testing"

// These tests are of what a command's defences against paying twice do to the honest scripts around it.

// Each job unpacks the key into a directory of its own, and deletes that when it ends (bug 350).
func TestAKeyThatIsUnpackedForEachJobIsRefusedOnlyWhatItMayRepeat(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	job := func(amount string) string {
		return `dir=$(mktemp -dp .); trap 'rm -r $dir' EXIT; cp "$KESTREL_KEY" $dir/key; export KESTREL_KEY=$dir/key; kestrel pay ` + shop + " " + amount
	}
	for _, amount := range []string{"1", "1 --anew", "10 --reference one", "10 --reference two", "1 --anew"} {
		term.run(job(amount), "Saved in block")
	}
	term.run(job("100 --replicas "+term.lossyLink(true)) + ` >said &
		until id=$(grep -soP 'with id \K\w+' said) && kestrel status $id >/dev/null; do sleep 0.05; done
		kill -9 $!; wait`)
	for range 2 {
		term.repeat(job("100"))
		term.run(job("10 --reference one"), "already made this move")
		term.another(job("1")) // Another payment in between lifts no refusal.
	}
	term.holds(shop, 125)
	term.another(job("100"))
}

// killUnpackedJob has a job send $100, and kills it. Each job unpacks the key with a directory of
// orders that holds only the chain's id, in a place that a command names. The key has paid $1 from elsewhere, and then some command has run.
func killUnpackedJob(term *terminal, shop, then, place string) (job func(amount string) string) {
	term.run(`mkdir first; cp "$KESTREL_KEY" first/key; kestrel pay `+shop+` 1 --key first/key
		mkdir -p image/key.orders; cp first/key image; cp first/key.orders/chain image/key.orders; `+then, "Saved in block")
	job = func(amount string) string {
		return `dir=$(` + place + `); trap 'rm -r $dir' EXIT; cp -a image/. $dir; export KESTREL_KEY=$dir/key; kestrel pay ` + shop + " " + amount
	}
	term.run(job("100 --replicas "+term.lossyLink(true)) + ` >said &
		until id=$(grep -soP 'with id \K\w+' said) && kestrel status $id >/dev/null; do sleep 0.05; done
		kill -9 $!; wait`)
	return job
}

func TestAKeyThatIsUnpackedWithItsOldOrdersDoesNotPayTwice(t *testing.T) {
	for name, then := range map[string]string{"the first orders have gone": "rm -r first", "they are still there": "true"} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop := term.run("kestrel key new shop.key")
			job := killUnpackedJob(term, shop, then, "mktemp -dp .")
			term.repeat(job("100"))
			term.another(job("1"))
			term.run("kestrel balance "+shop, "Ledger   $102.00")
		})
	}
}

func TestOlderOrdersInThePlaceOfLostOnesDoNotPayTwice(t *testing.T) { // bug 159
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	job := killUnpackedJob(term, shop, "true", "mkdir job; echo job")
	term.repeat(job("100"))
	term.run("kestrel balance "+shop, "Ledger   $101.00")
	term.another(job("100"))
	term.another(job("100"))
	term.run("kestrel balance "+shop, "Ledger   $301.00")
}

func TestOlderOrdersInADirectoryThatWasNamedDoNotPayTwice(t *testing.T) { // bug 159
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " --orders-dir named "
	term.run(pay + "1; cp -a named older")
	term.run(pay + "10 --reference one")
	term.killOnceSaved(pay + "100")
	term.run("mv named newer; mv older named")
	term.repeat(pay + "100")
	term.run(pay+"10 --reference one", "already made this move")
	term.repeat("rm -r named; mv newer named; "+pay+"100", "already made this move")
	term.another(pay + "100")
	term.run("kestrel balance "+shop, "Ledger   $211.00")
}

// The first job is killed before it can delete its directory, and the retry is unpacked beside it (bug 159).
func TestAnOrderThatIsLeftInAnotherCopyOfTheOrdersIsNotPaidAgain(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 100 --key "
	term.run(`mkdir one; cp "$KESTREL_KEY" one/key; ` + pay + "one/key; cp -a one two")
	after := " --after " + term.repeat(pay+"one/key")
	term.killOnceSaved(pay + "one/key" + after)
	term.repeat(pay + "two/key")
	term.repeat(pay + "two/key" + after)
	term.repeat(pay+"two/key --orders-dir one/key.orders"+after, "already made this move")
	term.another(pay + "two/key")
	term.run("kestrel balance "+shop, "Ledger   $300.00")
}

func TestOrdersThatMoveWithTheirKeyRefuseNoLaterPayment(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 100 --key "
	term.run(`mkdir here; cp "$KESTREL_KEY" here/key; ` + pay + "here/key --replicas " + term.lossyLink(false) + ` >said &
		until grep -qs 'with id' said; do sleep 0.05; done
		kill -9 $!; wait; mv here there`)
	term.run(pay+"there/key", "Saved in block")
	term.another(pay + "there/key")
	term.run("kestrel balance "+shop, "Ledger   $200.00")
}

func TestAKeySignsWithoutAHomeThatItCanWriteTo(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	for _, home := range []string{"-u HOME", "HOME=/dev/null", "HOME=/proc"} {
		term.run(`rm -rf job; mkdir job; cp "$KESTREL_KEY" job/key
			for _ in 1 2; do env -u XDG_STATE_HOME ` + home + " kestrel pay " + shop + " 1 --anew --json --key job/key | jq -e .id; done")
	}
	term.run("kestrel balance "+shop, "Ledger   $6.00")
}

// The script keeps its jobs apart by locking the directory that it also names for the orders (bug 352).
func TestACommandPaysWhileItsCallerLocksTheDirectoryOfOrders(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	term.run("mkdir jobs; flock jobs kestrel pay "+shop+" 10 --orders-dir jobs", "Saved in block")
}
