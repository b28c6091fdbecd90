package stream_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A member commits whenever another compares with it, while its boxes go on changing.
func BenchmarkCommitABusyLedger(b *testing.B) {
	disk, err := store.Open(b.TempDir(), nil)
	if err != nil {
		b.Fatal(err)
	}
	defer disk.Close()
	l, random := stream.Open(stream.NetworkForTests(), disk), rand.New(rand.NewPCG(1, 2))
	write := func(boxes int) {
		for range boxes {
			s := mail.Stream{Sender: quorum.PublicKey{byte(random.IntN(60))}, Nonce: [8]byte{byte(random.IntN(50))}}
			l.Apply(&stream.Update{Stream: s}, mail.Position{Number: l.Get(mail.Outbox, s).Head.Number + 1})
		}
		disk.Commit()
	}
	write(10_000)
	for b.Loop() {
		write(2)
		l.Versions.Commit()
	}
}
