package core_test

import (
	"bytes"
	"os"
	"runtime/debug"
	"testing"

	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/wire"
)

// Whatever a machine stores or sends must be readable again, under any attack. So in all the tests and fuzzers
// here it panics if it encodes a value that the decoder would refuse. The attackers themselves may, and anything may be hashed.
func TestMain(m *testing.M) {
	wire.Unreadable = func(problem string) {
		if stack := debug.Stack(); bytes.Contains(stack, []byte("/internal/protocol/core.(*")) && bytes.Contains(stack, []byte("wire.Join(")) {
			panic("a machine encodes what cannot be decoded: " + problem)
		}
	}
	slow.Skip()
	os.Exit(m.Run())
}
