package clientcore

import (
	"encoding/binary"
	"testing"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/mail"
)

// Every member serves again the streams that a request leaves out, and a drain takes that time for a stall.
func TestASubscriptionNamesEveryStreamThatItsReaderHolds(t *testing.T) {
	r := &reader{inbox: &inbox{m: new(Machine), identity: new(Identity), cursors: map[mail.Stream]cursor{}}}
	for i := range uint64(40_000) {
		var name mail.Stream
		binary.BigEndian.PutUint64(name.Nonce[:], i)
		r.streams, r.cursors[name] = append(r.streams, name), cursor{yielded: mail.Position{Number: 1}}
	}
	left := len(r.streams) - len(r.seen())
	knownbug.Expect(t, "HG66", "7232 are left out", knownbug.If(left > 0, "%d are left out", left))
}
