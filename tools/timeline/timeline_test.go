package main

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func logged(ms int, msg, fields string) string {
	return fmt.Sprintf(`{"time":%q,"msg":%q,%s}`+"\n", time.UnixMilli(int64(ms)).Format(time.RFC3339Nano), msg, fields)
}

// The closing block is cut at 2 s. Of eleven validators one computes for 300 ms and not 30, and one never votes.
func TestTheReportNamesTheSlowValidatorAndItsStep(t *testing.T) {
	const block = `"build":10000000,"commit":90000000,"closed":%d,"paid":%d`
	leader := logged(100, "committed", fmt.Sprintf(block, 6, 5)) + logged(2100, "committed", fmt.Sprintf(block, 7, 6))
	var logs []process
	for i := range 11 {
		computing := 30
		if i == 4 {
			computing = 300
		}
		text := logged(0, "serving", fmt.Sprintf(`"seat":"s%d"`, i)) +
			logged(2150, "heard that an epoch is closed", `"epoch":7,"cpu":1000000`) +
			logged(2250, "has an epoch's inbox", `"epoch":7,"cpu":3000000`) +
			logged(2250+computing, "executed an epoch", fmt.Sprintf(`"epoch":7,"cpu":%d`, (3+computing)*1e6)) + `{"time":`
		logs = append(logs, readLog(fmt.Sprint("v", i), []byte(text)))
		if i < 10 {
			leader += logged(2300+computing, "holds a vote", fmt.Sprintf(`"epoch":7,"seat":"s%d"`, i))
		}
	}
	leader += logged(4100, "committed", fmt.Sprintf(block, 8, 7))
	got := report(epochsOf(append(logs, readLog("r", []byte(leader))), byHead, 1, 9))
	for _, want := range []string{
		"1 epochs, of which 0 were paid in the block that closed them, and 1 in the next. 1 votes are missing.",
		"| the leader holds its vote | 330 (330) | 330 (330) | 600 (600) |",
		"| the paying block is cut | | | 2000 (2000) |",
		"| has the inbox | 100.0 | 2.0 | 100.0 | 2.0 |",
		"| has the end | 30.0 | 30.0 | 300.0 | 300.0 |",
		"- v4 was in 1 epochs.",
	} {
		if !strings.Contains(got, want) {
			t.Errorf("it lacks %q:\n%s", want, got)
		}
	}
}

func TestAnEpochThatItsOwnBlockPaysIsReportedByItsOffer(t *testing.T) {
	const block = `"build":10000000,"offer":140000000,"commit":50000000,"closed":%[1]d,"paid":%[1]d`
	logs := []process{
		readLog("r", []byte(logged(200, "committed", fmt.Sprintf(block, 6))+logged(2140, "holds a vote on an offer", `"epoch":7,"seat":"s"`)+logged(2200, "committed", fmt.Sprintf(block, 7)))),
		readLog("v", []byte(logged(0, "serving", `"seat":"s"`)+logged(2060, "heard an offer", `"epoch":7`)+logged(2061, "has an offer's messages", `"epoch":7`)+
			logged(2090, "has an epoch's end", `"epoch":7`)+logged(2500, "executed an epoch", `"epoch":7`))),
	}
	got := report(epochsOf(logs, byOffer, 1, 9))
	for _, want := range []string{"of which 1 were paid in the block that closed them", "| has the end | 90 (90) |", "no more | | | 150 (150) |", "if it makes one | 500 (500) |"} {
		if !strings.Contains(got, want) {
			t.Errorf("it lacks %q:\n%s", want, got)
		}
	}
}

// In each case the leader holds the vote 40 ms after the work that led to it, and before some other line of the seat's.
func TestAVoteIsTimedFromTheWorkThatLedToIt(t *testing.T) { // bug 3923
	validator := func(heard, fetched, executed int) process {
		return readLog("v", []byte(logged(0, "serving", `"seat":"s"`)+logged(heard, "heard that an epoch is closed", `"epoch":7`)+
			logged(fetched, "has an epoch's inbox", `"epoch":7`)+logged(executed, "has an epoch's end", `"epoch":7`)))
	}
	const block = `"build":10000000,"commit":90000000,"closed":%d,"paid":%d`
	leader := readLog("r", []byte(logged(100, "committed", fmt.Sprintf(block, 6, 5))+logged(2100, "committed", fmt.Sprintf(block, 7, 6))+
		logged(2340, "holds a vote", `"epoch":7,"seat":"s"`)+logged(4100, "committed", fmt.Sprintf(block, 8, 7))))
	for name, logs := range map[string][]process{
		"a slower twin":               {validator(2150, 2250, 2900), validator(2150, 2250, 2300)},
		"a twin that is down":         {readLog("v", []byte(logged(0, "serving", `"seat":"s"`))), validator(2150, 2250, 2300)},
		"an end from before the head": {validator(2300, 2500, 2090)},
		"an end from after the head":  {validator(2150, 2500, 2300)},
	} {
		got := report(epochsOf(append(logs, leader), byHead, 1, 9))
		if !strings.Contains(got, "| the leader holds its vote | 40.0 |") || !strings.Contains(got, " 0 votes are missing") || strings.Contains(got, "| -") {
			t.Errorf("with %s:\n%s", name, got)
		}
	}
}
