package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Package livetest/stored opens what releases really wrote. These tests have the cases that its data lacks.

// oldJournal writes a journal of some format, with pending keys whose contents are their names.
func oldJournal(t *testing.T, config Config, format int, keys ...string) {
	editJournal(t, config, func(tx *boltfile.Tx) {
		tx.CreateBucketIfNotExists(recordBucket)
		marks, _ := tx.CreateBucketIfNotExists(formatBucket)
		check(t, errors.Join(toFormat9(tx, format), put(marks, formatBucket, format)))
		if format > 4 {
			put(marks, unitedKey, true)
		}
		for _, key := range keys {
			r := &oldRecord{Key: key, To: bob, Digest: sha256.Sum256([]byte(key)), State: "pending"}
			r.Content = []byte(key)
			check(t, enqueueOld(tx, r))
		}
	})
}

// oldClient signs some texts in a new stream, and keeps them in a file of its own, which a gateway then takes in.
func oldClient(t *testing.T, config Config, texts ...string) (signed []mail.Message) {
	inner := config.Client
	inner.Dir, inner.Hold = clientDir(inner.Dir), true
	c, err := client.Open(inner)
	check(t, err)
	for _, text := range texts {
		sending, err := c.Send(t.Context(), bob, []byte(text))
		check(t, err)
		signed = append(signed, sending.Message)
	}
	check(t, c.Close())
	return signed
}

func format4(t *testing.T, config Config, keys ...string) []mail.Message {
	oldJournal(t, config, 4, keys...)
	return oldClient(t, config, keys...)
}

func markEnded(t *testing.T, config Config, last *mail.Message) {
	editJournal(t, config, func(tx *boltfile.Tx) {
		put(tx.Bucket(endedBucket), last.Stream.Recipient[:], mark{last.Stream.Nonce, last.Number()})
	})
}

func (g *Gateway) hasSalts(t *testing.T, want map[string]uint64) {
	t.Helper()
	for key, salt := range want {
		if r, err := g.journal.get(key); err != nil || r.State != pending || g.saltOf(key) != salt {
			t.Errorf("%s has another message: %+v, %v", key, r, err)
		}
	}
}

func TestAStateOfFormat4(t *testing.T) {
	t.Run("KeepsItsSignedMessages", func(t *testing.T) {
		config := offline(t)
		signed := format4(t, config, "a", "b")
		for range 2 {
			g := open(t, config)
			g.hasSalts(t, map[string]uint64{"a": signed[0].Salt, "b": signed[1].Salt})
			check(t, errors.Join(g.Close(), os.RemoveAll(clientDir(config.Client.Dir))))
		}
	})
	t.Run("IsRefusedWithoutItsClientsFile", func(t *testing.T) {
		config := offline(t)
		format4(t, config, "a")
		check(t, os.Remove(filepath.Join(clientDir(config.Client.Dir), "client.db")))
		for range 2 {
			if _, err := Open(config); err == nil || !strings.Contains(err.Error(), "is lost") {
				t.Fatal(err)
			}
		}
	})
	t.Run("SkipsWhatANewerClientHasEnded", func(t *testing.T) {
		stream, file := mail.Stream{Recipient: bob.Address(), Nonce: [8]byte{1}}, posted("file", bob, nil)
		file.Envelope = &mail.Envelope{Size: 3 * mail.PartSize}
		records := []*record{posted("a", bob, nil), file, posted("b", bob, nil)}
		first := &mail.Message{Stream: stream, After: mail.Position{Number: 14}}
		if count := (mark{stream.Nonce, 10}).countBefore(records, first); count != 2 {
			t.Errorf("%d records are skipped", count)
		}
	})
	t.Run("WithdrawsWhatOnlyANewerClientHas", func(t *testing.T) {
		config := offline(t)
		oldJournal(t, config, 4, "a")
		signed := oldClient(t, config, "a", "b")
		g := open(t, config)
		if g.hasSalts(t, map[string]uint64{"a": signed[0].Salt}); len(g.client.Pending()) != 1 {
			t.Error("a message without a key is on its way")
		}
	})
}

func TestAJournalOfFormat9(t *testing.T) {
	// The journal has the outcomes of two streams, and the client was killed before it had forgotten either.
	t.Run("GivesNoKeyAMessageThatHasEnded", func(t *testing.T) {
		config := offline(t)
		oldJournal(t, config, 9, "same", "unseen")
		oldClient(t, config, "same")
		signed := oldClient(t, config, "same", "same")
		markEnded(t, config, &signed[0])
		for range 2 {
			g := open(t, config)
			g.hasSalts(t, map[string]uint64{"same": signed[1].Salt})
			if sent := g.client.Sent(bob); sent != 4 || g.saltOf("unseen") == 0 {
				t.Errorf("%d messages are signed", sent)
			}
			check(t, g.Close())
		}
	})
	t.Run("GivesNoKeyAMessageWithOtherContent", func(t *testing.T) {
		config := offline(t)
		oldJournal(t, config, 9, "a")
		other := oldClient(t, config, "other")[0].Salt
		g := open(t, config)
		if pending := g.client.Pending(); len(pending) != 1 || g.saltOf("a") != pending[0].Message.Salt || g.saltOf("a") == other {
			t.Error("the key has not been signed anew")
		}
	})
	t.Run("KeepsTheOrderOfALongQueue", func(t *testing.T) {
		config, keys := offline(t), make([]string, moveBatch+7)
		for i := range keys {
			keys[i] = fmt.Sprint(len(keys) - i)
		}
		oldJournal(t, config, 9, keys...)
		j, err := openJournal(config.Client.Dir, config.Client.Log)
		check(t, err)
		defer j.close()
		check(t, j.view(func(b books) error {
			records, err := b.queue(nil)
			if !slices.EqualFunc(records, keys, func(r *record, key string) bool { return string(r.Content) == key }) {
				t.Error("the queue has another order")
			}
			return err
		}))
	})
	t.Run("KeepsReceiptsAndAnswers", func(t *testing.T) {
		config, now := offline(t), time.Now().UTC().Truncate(time.Millisecond)
		oldJournal(t, config, 9)
		receipt := &mail.Receipt{Message: mail.Position{Number: 2, Hash: idOfA}}
		receipt.Attestation.Box, receipt.Attestation.Position.Number = mail.Inbox, 3
		envelope := &mail.Envelope{Name: "f", Confirm: true}
		d := &client.Dossier{Made: now, Receipt: receipt, Opening: &client.Opening{Salt: 5, Envelope: envelope}}
		editJournal(t, config, func(tx *boltfile.Tx) {
			r := oldRecord{Key: "a", To: bob, State: "delivered", Dossier: d.File(), Run: &quorum.Hash{7}}
			r.Receipt = &keylog.Receipt{ID: idOfA, Verified: now}
			put(tx.Bucket(recordBucket), []byte("a"), r)
			tx.Bucket(loggedBucket).Put([]byte("a"), []byte{1})
			tx.Bucket(runBucket).Put(r.Run[:], slices.Concat(hello[:], idOfA[:]))
			put(tx.Bucket(replyBucket), answerKey(idOfA, bob), EventOf(replyTo(idOfA, bob, "first"), now))
			confirmation := &mail.Confirmation{Letter: idOfA, Recipient: quorum.PublicKey(bob), Time: now}
			tx.Bucket(confirmationBucket).Put(answerKey(idOfA, bob), wire.Encode(confirmation))
		})
		g := open(t, config)
		defer g.journal.close() // or Close would ask for a stamp
		for kind, want := range map[string]string{"": "delivered", "/reply": "first", "/confirmation": "confirmed"} {
			got := g.call("GET", "http://localhost/v1/messages/a"+kind+"?wait=0", "")
			if got.Code != http.StatusOK || !strings.Contains(got.Body.String(), want) {
				t.Errorf("%s gives %d: %s", kind, got.Code, got.Body)
			}
		}
		check(t, g.journal.view(func(b books) error {
			kept := b.WithKey("a")
			if later := b.Proof(kept).Receipt.Later; !slices.Equal(later, []quorum.Hash{idOfA}) || kept.Opening.Salt != 5 {
				t.Errorf("the receipt has %v, and the opening %+v", later, kept.Opening)
			}
			if len(b.Queued(sent.ToStamp, 2)) != 1 || !kept.Time().Equal(now) {
				t.Error("the receipt awaits no stamp, or has another time")
			}
			return nil
		}))
	})
}
