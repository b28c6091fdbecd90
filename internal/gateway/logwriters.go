package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A full mailbox still has a share for each further sender. With those shares a full log can record receipts and
// deletions, and be cleaned. Two main writers take turns. A spare is used only while all writers before it are
// refused, so whatever has filled the log, a deletion finds room.
const (
	mainWriters = 2
	// markWriters may write marks to a full log. Their shares make about one more mailbox.
	markWriters = mainWriters + 2
	// maxWriters is the number of senders beyond which a mailbox's shares get no smaller.
	maxWriters = 256
)

// freeWriter returns the writer that is to be used now, or errLogFull. The main writer with fewer bytes in the
// mailbox is used only while a letter of the other is refused.
func (m *logMailbox) freeWriter() (int, error) {
	if m.letters.sizes[m.writers[1].Identity()] > m.letters.size/2 && !m.refused[1].Load() {
		return 1, nil
	}
	for writer := range m.writers {
		if !m.refused[writer].Load() {
			return writer, nil
		}
		if writer > 0 && !m.hasWritten(writer) {
			break // It is refused with its share unused, so the section has no room for the next either.
		}
	}
	return 0, errLogFull
}

func (m *logMailbox) hasWritten(writer int) bool {
	sender := m.writers[writer].Identity()
	for stream := range m.heads {
		if client.Identity(stream.From()) == sender {
			return true
		}
	}
	return false
}

// mayOpenTerm reports whether the next writer is to restate the claims. They must fit in one writer's share, so
// each spare in turn would spend its share on too many. The shares of n writers are at most 1 + ln n mailboxes.
func (m *logMailbox) mayOpenTerm() bool {
	writer, err := m.freeWriter()
	n := float64(writer + 1)
	share := int(float64(m.letters.size) / (1 + math.Log(n)) / n)
	return err == nil && (writer < mainWriters || m.keys.ClaimsFitIn(max(share/2, keylog.PageRoom/2)))
}

func (m *logMailbox) isWriter(sender client.Identity) bool {
	return slices.ContainsFunc(m.writers[:], func(w pageWriter) bool { return w.Identity() == sender })
}

// logWriter writes to the log's identity. Its client has no directory, and is opened when it is first needed.
type logWriter struct {
	config *client.Config // of the log's identity
	secret func() *quorum.Secret
	grant  mail.Grant // if the secret is a device's
	client *client.Client
}

func (w *logWriter) Identity() client.Identity {
	return client.Identity(w.grant.For(w.secret().Public()))
}

func (w *logWriter) open() (err error) {
	if w.client == nil {
		config := *w.config
		config.Secret, config.Grant = w.secret(), w.grant
		w.client, err = client.Open(config)
	}
	return err
}

func (w *logWriter) close() (err error) {
	if w.client != nil {
		err, w.client = w.client.Close(), nil
	}
	return err
}

func (w *logWriter) post(ctx context.Context, payload []byte) (posting, error) {
	if err := w.open(); err != nil {
		return nil, err
	}
	return w.client.Send(ctx, client.IdentityOf(w.config.Secret), payload)
}

// logWriters are the log's own identity, the gateway's, and the spares, whose secrets follow from the log's.
type logWriters [maxWriters]logWriter

// newLogWriters takes the configurations of the log's client and of the gateway's.
func newLogWriters(config, owner *client.Config) *logWriters {
	spare := *config // A spare's address is in any section, so its client finds its own members.
	spare.Beside, spare.Nodes, spare.Via, spare.Transport = nil, owner.Nodes, owner.Via, owner.Transport
	spare.Keys, spare.Censuses, spare.Walk = owner.Keys, owner.Censuses, owner.Walk
	writers, main := new(logWriters), [mainWriters]*quorum.Secret{config.Secret, owner.Secret}
	writers[1].grant = owner.Grant
	for i := range writers {
		writers[i].config = config
		if i >= mainWriters {
			writers[i].config = &spare
		}
		writers[i].secret = sync.OnceValue(func() *quorum.Secret {
			if i < mainWriters {
				return main[i]
			}
			seed := config.Secret.Seed()
			return quorum.NewSecret(sha256.Sum256(slices.Concat([]byte(spareLabel), seed[:], []byte{byte(i)})))
		})
	}
	return writers
}

const spareLabel = "lanternet/1/gateway-spare"

func (w *logWriters) close() (err error) {
	for i := range w {
		err = errors.Join(err, w[i].close())
	}
	return err
}
