package main

import (
	"regexp"
	"strings"
)

var isPlainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`).MatchString

// shellWord returns a text as one word of a POSIX shell.
func shellWord(text string) string {
	if isPlainWord(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// commandLine returns a command for a hint. It uses the same identities, network and nodes as the present one.
func (h *home) commandLine(words ...string) string {
	if h.dir != dataPath("identities") {
		words = append(words, "--identities", h.dir)
	}
	if h.networkFile != "" {
		words = append(words, "--network", h.networkFile)
	}
	if h.via != "" {
		words = append(words, "--via", h.via)
	}
	for _, url := range h.nodes {
		words = append(words, "--node", url)
	}
	line := []string{"lanternet"}
	for _, word := range words {
		line = append(line, shellWord(word))
	}
	return strings.Join(line, " ")
}

// viaHint ends a hint for a user who has named a node, and may not know that other nodes are called too.
func (h *home) viaHint() string {
	if len(h.nodes) == 0 || h.via != "" {
		return ""
	}
	return "; if no other node can be reached from here, add --via " + shellWord(h.nodes[0])
}
