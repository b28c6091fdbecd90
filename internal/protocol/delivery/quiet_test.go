package delivery_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestOnlyAFilesOwnUnlocksLeaveItsSectionQuiet(t *testing.T) {
	var q delivery.Quiet
	file, other, began := mail.Stream{Sender: quorum.PublicKey{1}}, mail.Stream{Sender: quorum.PublicKey{2}}, time.Unix(1, 0)
	q.Note(began, other)
	q.Note(began, file)
	q.Note(began.Add(time.Second), file.Unlocking([8]byte{1}))
	if quiet := q.Beside(began.Add(2*time.Second), file); quiet != 2000 {
		t.Errorf("after its own unlock: %d ms", quiet)
	}
	q.Note(began.Add(time.Second), other.Unlocking([8]byte{1}))
	if quiet := q.Beside(began.Add(2*time.Second), file); quiet != 1000 {
		t.Errorf("after another's: %d ms", quiet)
	}
}
