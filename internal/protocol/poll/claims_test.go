package poll

import (
	"encoding/binary"
	"testing"

	"github.com/lanternet/lanternet/mail"
)

func TestOnlyTheLatestHeadsCanBeClaimed(t *testing.T) {
	head := func(i uint64) (p mail.Position) {
		binary.BigEndian.PutUint64(p.Hash[:], i)
		return p
	}
	var c claims
	for i := range uint64(2*claimsKept + 1) {
		c.add(head(i))
	}
	for i, kept := range map[uint64]bool{claimsKept - 1: false, claimsKept: true, 2 * claimsKept: true} {
		if first, second := c.claim(head(i), 0), c.claim(head(i), 2); first != kept || second {
			t.Errorf("head %d is granted: %v, and to another: %v", i, first, second)
		}
	}
}
