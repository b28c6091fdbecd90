//go:build linux

package main

import "testing"

func TestTheVerifierAgreesWithTheVectors(t *testing.T) {
	if !vectors("../../testdata/vectors/attacks.json") || !vectors("../../testdata/vectors/register.json") {
		t.Error("if a format has changed, port format.go from docs/protocol.md")
	}
}
