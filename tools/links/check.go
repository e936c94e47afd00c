package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"strings"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

// namedPage finds a page that a comment or a message names by its path from the root.
var namedPage = regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.md(#[\w-]+)?`)

// explicitAnchor finds an anchor that is written in HTML, as the glossary's are.
var explicitAnchor = regexp.MustCompile(`<a id="([^"]+)"`)

var notInAnchors = regexp.MustCompile(`[^\p{L}\p{N}_ -]`)

// A page is what one file links to, and the anchors of its headings.
type page struct {
	links   []string
	anchors map[string]bool
}

// check returns one line for each broken link in the named files.
func check(root fs.FS, names []string) (broken []string) {
	pages := map[string]page{}
	for _, name := range names {
		source, err := fs.ReadFile(root, name)
		switch {
		case err != nil:
			broken = append(broken, err.Error())
		case path.Ext(name) == ".md":
			pages[name] = parse(source)
		case path.Ext(name) != ".patch": // A patch names the pages of its own day.
			var p page
			for _, target := range namedPage.FindAllString(string(source), -1) {
				p.links = append(p.links, "/"+target)
			}
			pages[name] = p
		}
	}
	for _, name := range names {
		for _, link := range pages[name].links {
			if err := follow(root, pages, name, link); err != nil {
				broken = append(broken, fmt.Sprintf("%s: %s: %v", name, link, err))
			}
		}
	}
	return broken
}

func follow(root fs.FS, pages map[string]page, from, link string) error {
	to, err := url.Parse(link)
	if err != nil || to.IsAbs() {
		return err
	}
	target := from
	if path.IsAbs(to.Path) {
		target = to.Path[1:]
	} else if to.Path != "" {
		target = path.Join(path.Dir(from), to.Path)
	}
	if _, err := fs.Stat(root, target); err != nil {
		return errors.New("no such file")
	}
	if to.Fragment != "" && !pages[target].anchors[to.Fragment] {
		return errors.New("no such heading")
	}
	return nil
}

func parse(source []byte) page {
	p := page{anchors: map[string]bool{}}
	for _, match := range explicitAnchor.FindAllSubmatch(source, -1) {
		p.anchors[string(match[1])] = true
	}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	visit(document, func(node ast.Node) {
		switch node := node.(type) {
		case *ast.Link:
			p.links = append(p.links, string(node.Destination))
		case *ast.Image:
			p.links = append(p.links, string(node.Destination))
		case *ast.Heading:
			p.addAnchor(node, source)
		}
	})
	return p
}

// addAnchor names a heading as GitHub does, with a number after a name that is taken.
func (p page) addAnchor(heading ast.Node, source []byte) {
	var words []byte
	visit(heading, func(node ast.Node) {
		if node, ok := node.(*ast.Text); ok {
			words = append(words, node.Value(source)...)
		}
	})
	name := strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(string(words)), ""), " ", "-")
	anchor := name
	for n := 1; p.anchors[anchor]; n++ {
		anchor = fmt.Sprintf("%s-%d", name, n)
	}
	p.anchors[anchor] = true
}

func visit(node ast.Node, do func(ast.Node)) {
	do(node)
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		visit(child, do)
	}
}
