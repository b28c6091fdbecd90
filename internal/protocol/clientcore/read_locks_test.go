package clientcore

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func grantedStream(since uint32) mail.Stream {
	terms := mail.GrantTerms{Identity: quorum.PublicKey{1}, Device: quorum.PublicKey{2}, Since: since}
	return mail.Stream{Sender: terms.Device, Grant: terms.Grant()}
}

func cursorRecord(name mail.Stream, number uint64) Record {
	saved := savedCursor{acked: mail.Position{Number: number}, confirmed: true}
	return Record{Key: kv.Key(tableCursor, wire.Encode(&name)), Value: wire.Encode(&saved)}
}

// restoredDevice returns the inbox of a device with a key of its own.
func restoredDevice(t *testing.T, saved ...Record) *inbox {
	m, id := new(Machine), &Identity{Grant: grantedStream(9).Grant, Durable: true}
	if _, err := m.Restore(id, saved); err != nil {
		t.Fatal(err)
	}
	return m.inboxOf(id)
}

func TestUnlocksHideNoLettersOfTheNegativeKey(t *testing.T) {
	unlocks := new(mail.Stream{Sender: quorum.PublicKey{3}}).Unlocking([8]byte{1})
	if had := restoredDevice(t, cursorRecord(mail.Stream{Sender: unlocks.Sender}, 3), cursorRecord(unlocks, 1)).had(); had != 3 {
		t.Errorf("the reader has had %d letters of 3", had)
	}
}

func TestGapsThatWereSavedByKeyGoToItsGrants(t *testing.T) {
	first, second := grantedStream(1), grantedStream(2)
	cursors := []Record{cursorRecord(first, 3), cursorRecord(second, 4)}
	byKey := Record{Key: kv.Key(tableMissed, first.Sender[:]), Value: wire.Encode(&gaps{skipped: 5, told: 6})}
	migrated := restoredDevice(t, append(cursors, byKey)...)
	written := migrated.m.effects.Records
	if !slices.Equal(written[0].Key, byKey.Key) || written[0].Value != nil {
		t.Fatalf("the old record stays: %v", written)
	}
	for _, in := range []*inbox{migrated, restoredDevice(t, append(cursors, written[1:]...)...)} {
		if told := in.sender(first).told + in.sender(second).told; in.had() != 2 || told != 6 {
			t.Errorf("the reader has had %d letters, and told of %d", in.had(), told)
		}
	}
}

func TestAnUnlockOutlastsTheGapOfItsLetters(t *testing.T) {
	original := mail.Stream{Sender: quorum.PublicKey{3}}
	sequel := original
	sequel.Base.Number = 6
	spent := func(done, first, last uint64) bool {
		l := restoredDevice(t, cursorRecord(original, done), cursorRecord(sequel, 1)).locks
		return l.isSpent(&secrecy.Unlock{Stream: original, Last: last, Secrets: make([]secrecy.Secret, last-first+1)})
	}
	got := []bool{spent(3, 1, 3), spent(3, 4, 6), spent(3, 6, 7), spent(3, 7, 7), spent(6, 4, 7), spent(6, 7, 8)}
	if !slices.Equal(got, []bool{true, false, false, true, true, false}) {
		t.Errorf("spent: %v", got)
	}
}

func TestAVoidSecretOpensNoLaterMessage(t *testing.T) {
	l := restoredDevice(t).locks
	m := &mail.Message{Payload: append([]byte(secrecy.Mark), make([]byte, 64)...)}
	name, _ := nameOfSecret(m)
	l.secrets[name] = heldSecret{secrecy.Secret{Shared: true}, 1}
	first := l.secretFor(m)
	if m.After.Number++; first == nil || l.secretFor(m) != nil {
		t.Errorf("the first message has %v, and the second %v", first, l.secretFor(m))
	}
}
