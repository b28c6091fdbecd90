package inbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/inbox"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// destination is the leader of a section, to which a member of another brings two messages.
type destination struct {
	*deliverytest.Node
	inbox  *inbox.Inbox
	source deliverytest.Section
	mail   deliverytest.Mail
}

func newDestination(t *testing.T) *destination {
	source, section := deliverytest.Sections(t, 7)
	leads := func(n *deliverytest.Node) bool { return n.Leaders.Leader().Key == n.Key }
	n := section[slices.IndexFunc(section, leads)]
	d := &destination{Node: n, inbox: inbox.New(n.Member), source: source}
	d.mail = source.Write(source.Identity("alice"), section.Identity("bob"), "one", "two")
	return d
}

// bring hands over the parcel, and returns what the leader sends.
func (d *destination) bring() []atlastest.Sent {
	from, signed := d.source[0].OwnContact()
	parcel := &peer.Parcel{From: from, Signed: signed, Token: 1, Stream: d.mail.Stream, Number: 2}
	parcel.Messages = d.mail.Messages
	d.Relay.Arrive = func(packet *relay.Arrival) { d.inbox.Parcel(packet, parcel) }
	d.Relay.Packet(from.Key, &peer.Packet{To: d.mail.Recipient, Cargo: peer.Cargo{Body: peer.Encode(parcel)}})
	return d.Run(0)
}

func (d *destination) certify(certificate *mail.Attestation) {
	d.inbox.Certified(d.source[0].Key, &peer.Certified{Token: 1, Attestation: *certificate})
}

func (d *destination) held() int { return d.Ledger.Get(mail.Inbox, d.mail.Stream).Held() }

func TestAParcelIsStoredOnlyOnceItsCertificateHasCome(t *testing.T) {
	d := newDestination(t)
	if greetings := atlastest.All[*peer.Greeting](d.bring()); len(greetings) != 1 || d.held() != 0 {
		t.Fatalf("a bare parcel drew %d greetings, and %d messages were stored", len(greetings), d.held())
	}
	d.certify(d.mail.Certificate)
	if d.held() != 2 || d.Rounds.Waiting() != 1 {
		t.Errorf("%d messages were stored, and %d await a round", d.held(), d.Rounds.Waiting())
	}
}

func TestACertificateWithoutAQuorumStoresNothing(t *testing.T) {
	d := newDestination(t)
	d.bring()
	d.certify(d.source[:4].Attest(d.mail.Certificate.Claim))
	if d.held() != 0 || d.Env.Counters.Rejected != 1 {
		t.Errorf("%d messages were stored, and %d rejected", d.held(), d.Env.Counters.Rejected)
	}
}

func TestMessagesThatARelaySpoiltAreAskedForAgain(t *testing.T) {
	d := newDestination(t)
	d.mail.Messages[0].Payload = []byte("won")
	d.bring()
	d.certify(d.mail.Certificate)
	greetings := atlastest.All[*peer.Greeting](d.Run(0))
	if d.held() != 0 || len(greetings) != 1 || greetings[0].After != 0 {
		t.Errorf("%d messages were stored, and the greetings are %v", d.held(), greetings)
	}
}

func TestAParcelDoesNotWaitForItsCertificateForEver(t *testing.T) {
	d := newDestination(t)
	d.bring()
	d.Run(21 * time.Second)
	d.inbox.Shed()
	d.certify(d.mail.Certificate)
	if d.held() != 0 {
		t.Error("the parcel was still in the cache")
	}
}

func TestAParcelOutlastsTheSeatOfTheMemberThatHeldIt(t *testing.T) {
	for _, certified := range []bool{false, true} {
		d := newDestination(t)
		if d.bring(); certified {
			d.certify(d.mail.Certificate)
		}
		own := d.Atlas.Own()
		own.Roster = slices.DeleteFunc(slices.Clone(own.Roster), func(key quorum.PublicKey) bool { return key == d.Key })
		if d.Rounds.Changed(); !certified {
			d.certify(d.mail.Certificate)
		}
		packets := atlastest.All[*peer.Packet](d.Run(0))
		if len(packets) == 0 {
			t.Fatalf("with its certificate %v, the parcel is dropped", certified)
		}
		if offer, _ := peer.DecodeAs[*peer.Parcel](packets[0].Body); offer == nil || offer.Token != 1 {
			t.Errorf("the members get %+v", offer)
		}
	}
}

func TestAFullDiskTurnsAParcelAwayAndSaysSo(t *testing.T) {
	d := newDestination(t)
	d.Space.DiskFull = true
	rooms := atlastest.All[*peer.Room](d.bring())
	d.certify(d.mail.Certificate)
	if len(rooms) != 1 || rooms[0].Bytes != 0 || d.held() != 0 {
		t.Errorf("the source was told %v, and %d messages were stored", rooms, d.held())
	}
}

// Otherwise anyone could find out whom a recipient knows and blocks.
func TestAnInquiryAboutRoomMustShowAMessageOfTheSenders(t *testing.T) {
	d := newDestination(t)
	from, signed := d.source[0].OwnContact()
	for answers, header := range []mail.Header{{}, mail.Headers(d.mail.Messages...)[0]} {
		d.inbox.Inquiry(&peer.Inquiry{From: from, Signed: signed, Stream: d.mail.Stream, Header: header})
		if rooms := atlastest.All[*peer.Room](d.Run(0)); len(rooms) != answers {
			t.Errorf("an inquiry drew %d answers, want %d", len(rooms), answers)
		}
	}
}
