package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// anchors lists the names by which a link can point into a page.
func anchors(page string) []string {
	var names []string
	for _, match := range regexp.MustCompile(`(?m)^#+ (.*)$|<a id="([^"]*)">`).FindAllStringSubmatch(page, -1) {
		words := regexp.MustCompile(`[^\w -]`).ReplaceAllString(strings.ToLower(match[1]+match[2]), "")
		names = append(names, strings.ReplaceAll(words, " ", "-"))
	}
	return names
}

func TestEveryLinkInTheManualLeadsSomewhere(t *testing.T) {
	paths, err := filepath.Glob("../../docs/*.md")
	must(t, err)
	top, err := filepath.Glob("../../*.md")
	must(t, err)
	link := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	for _, path := range append(paths, top...) {
		text, err := os.ReadFile(path)
		must(t, err)
		for _, match := range link.FindAllStringSubmatch(string(text), -1) {
			target := path
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(path), match[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", path, err)
			} else if page, _ := os.ReadFile(target); match[2] != "" && !slices.Contains(anchors(string(page)), match[2]) {
				t.Errorf("%s: %s has no %q", path, target, match[2])
			}
		}
	}
}

func TestEveryLinkInAnAlertLeadsToASectionOfTheRunbook(t *testing.T) {
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	must(t, err)
	runbook, err := os.ReadFile("../../docs/runbook.md")
	must(t, err)
	links := regexp.MustCompile(`runbook\.md#([\w-]+)`).FindAllStringSubmatch(string(alerts), -1)
	if len(links) == 0 {
		t.Fatal("no alert links to the runbook")
	}
	for _, link := range links {
		if !slices.Contains(anchors(string(runbook)), link[1]) {
			t.Errorf("the runbook has no %q", link[1])
		}
	}
}
