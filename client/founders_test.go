package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/mail"
)

// foundersSum returns an unstamped receipt as the founders made one before wire format 3.
func (w *world) foundersSum() *client.Dossier {
	key, position := w.chain.Genesis(), mail.Position{Number: 1}
	a := w.attest(key, seats, mail.Claim{Box: mail.Inbox, Position: position})
	a.Certificate = w.chain.CertifyPlainly(key.Roster, seats, a.Digest(w.chain.Network))
	receipt := &mail.Receipt{Message: position, Attestation: a}
	return &client.Dossier{Network: w.chain.Network.ID, Receipt: receipt, Key: key.Key}
}

// No node of this world forwards a call, so no founder can be reached.
func TestAFoundersSumIsStampedThoughItsFoundersAreAway(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.foundersSum()
		c := w.connected(client.Config{Secret: alice()})
		if err := c.Stamp(w.Context(), d); !errors.Is(err, client.ErrUnprovenFounders) || d.Stamp == nil {
			w.Errorf("it has the stamp %v, and the verdict %v", d.Stamp, err)
		}
		if _, err := d.Verify(w.chain.Network); !errors.Is(err, client.ErrUnprovenFounders) {
			w.Errorf("with a new stamp and no proofs its verdict is %v", err)
		}
	})
}

func TestFoundersAreAskedForAReceiptThatHasExpired(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.foundersSum()
		time.Sleep(w.chain.Network.Params.Lifetime)
		w.grow(func(b *chaintest.Builder) { b.RenewAll() })
		err := w.connected(client.Config{Secret: alice()}).Stamp(w.Context(), d)
		if !errors.Is(err, client.ErrTooLate) || !errors.Is(err, client.ErrUnprovenFounders) {
			w.Errorf("want word that it is too late, and that no founder has answered: %v", err)
		}
	})
}

// foundersAt is a world in which each founder gives its proof at one URL.
type foundersAt struct {
	*world
	url func(founder chain.Node) string
}

func (f foundersAt) Call(ctx context.Context, url, method string, request []byte) iter.Seq2[[]byte, error] {
	if method != "Status" {
		return f.world.Call(ctx, url, method, request)
	}
	return func(yield func([]byte, error) bool) {
		n := f.chain.Network
		i := slices.IndexFunc(n.Founders, func(founder chain.Node) bool { return strings.HasSuffix(url, f.url(founder)) })
		if i < 0 {
			yield(nil, mail.ErrUnavailable)
			return
		}
		key := n.Founders[i].Key
		proof := n.Sign(f.chain.Secret(key), chain.PossessionDigest(n, key))
		if yield(proto.Marshal(&pb.StatusResponse{Possession: proof[:]})) {
			yield(nil, io.EOF)
		}
	}
}

func TestAFounderIsFoundThoughItHasMoved(t *testing.T) {
	inWorld(t, func(w *world) {
		to := w.foundersSum().Receipt.Attestation.Stream.Recipient
		for name, url := range map[string]func(chain.Node) string{
			"at its first address": func(founder chain.Node) string { return fmt.Sprint(founder.Address, "/", founder.Key) },
			"at its first URL":     func(founder chain.Node) string { return founder.API },
			"where it signed":      func(founder chain.Node) string { return fmt.Sprint(to, "/", founder.Key) },
		} {
			c, err := client.Open(client.Config{Network: w.chain.Network, Transport: client.TransportOver(foundersAt{w, url})})
			w.check(err)
			d := w.foundersSum()
			err = c.Stamp(w.within(time.Minute), d)
			_, verdict := d.Verify(w.chain.Network)
			if err := errors.Join(err, verdict, c.Close()); err != nil {
				w.Errorf("%s: %v", name, err)
			}
		}
	})
}
