package remote

import (
	"errors"
	"fmt"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Member returns r as the member with a key, whose bare word counts only if it has signed that. Otherwise
// anyone on the path could speak for all the members, and have a message given up or a mailbox called empty.
func (r Node) Member(n *chain.Network, key quorum.PublicKey) Node {
	r.member = &member{n, key}
	return r
}

// Via returns a Member of the section that holds an address, as it is reached through another node.
func (r Node) Via(n *chain.Network, section address.Address, key quorum.PublicKey) Node {
	return Node{r.carrier, fmt.Sprintf("%s/via/%v/%v", r.url, section, key), &member{n, key}}
}

// member is whose signature an answer needs. Nil takes any answer as it comes.
type member struct {
	network *chain.Network
	key     quorum.PublicKey
}

var errUnsigned = errors.New("the member has not signed the answer")

func (m *member) check(signature []byte, digest func(*chain.Network) quorum.Hash) error {
	if m == nil || len(signature) == len(quorum.Signature{}) && m.network.Signed(m.key, digest(m.network), quorum.Signature(signature)) {
		return nil
	}
	return errUnsigned
}

// hearsay takes the reason off the error with which a call of any method ends, since nobody signs that.
// It leaves mail.ErrDevices, on which a client only asks a quorum, and a reader's mail.ErrRemoved, which loses no mail.
func (m *member) hearsay(method string, err error) error {
	reads := method == "List" || method == "Read" || method == "Acknowledge"
	if errors.Is(err, mail.ErrDevices) || reads && errors.Is(err, mail.ErrRemoved) {
		return err
	}
	if _, refused := convert.RefusalOf(err); refused && m != nil && !errors.Is(err, mail.ErrUnavailable) {
		return fmt.Errorf("%w: an unsigned answer says: %s", mail.ErrUnavailable, err.Error())
	}
	return err
}
