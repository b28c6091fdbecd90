//go:build linux

package main

import (
	gobuild "go/build"
	"strings"
	"testing"
)

func TestTheVerifierAgreesWithTheVectors(t *testing.T) {
	if !vectors("../../testdata/vectors/attacks.json") {
		t.Error("if a format has changed, port format.go from docs/protocol.md")
	}
}

func TestItSharesNoCodeWithTheProject(t *testing.T) {
	for _, path := range must(gobuild.ImportDir(".", 0)).Imports {
		if strings.Contains(path, "lanternet") {
			t.Errorf("it imports %s", path)
		}
	}
}
