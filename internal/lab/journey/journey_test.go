package journey_test

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/journey"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	ms  = time.Millisecond
	leg = 10 * ms
)

var zero = time.Unix(1e9, 0)

// node is a recorder whose every turn takes 1 ms of CPU.
type node struct {
	*journey.Recorder
	key      quorum.PublicKey
	ring     journey.Ring
	at, cpu  time.Duration
	dialling bool
}

func newNode(name byte) *node {
	n := &node{key: quorum.PublicKey{16: name}}
	n.Recorder = journey.NewRecorder(n.key, 1, n, &n.ring)
	return n
}

func (n *node) Now() time.Time                          { return zero.Add(n.at) }
func (n *node) CPU() time.Duration                      { return n.cpu }
func (n *node) Leg(_, _ quorum.PublicKey) time.Duration { return leg }
func (n *node) Dialling(quorum.PublicKey) bool          { return n.dialling }

// turn works on some subjects from a time, and sends a message if there is one. That leaves after a sync of some length.
func (n *node) turn(at time.Duration, on []any, to *node, m peer.Message, sync time.Duration, replies ...call.Reply) {
	n.at = at
	for _, subject := range on {
		n.Working(subject)
	}
	effects := core.Effects{Replies: replies}
	if m != nil {
		n.Sending(to.key, m, sync > 0)
		effects.Sends = []core.Send{{To: chain.Contact{Key: to.key}, Data: peer.Encode(m), Durable: sync > 0}}
	}
	n.at, n.cpu = n.at+ms, n.cpu+ms
	n.EndTurn(&effects)
	if n.at += sync; m != nil {
		n.Left(to.key, [][]byte{effects.Sends[0].Data})
	}
}

func from(n *node, m peer.Message, waited time.Duration) []any {
	return []any{core.Frame{From: n.key, Waited: waited}, m}
}

// record plays one message through a source, two of its voters, a destination and one of its voters.
func record() (log journey.Log) {
	source, quick, slow, destination, witness := newNode(1), newNode(2), newNode(3), newNode(4), newNode(5)
	letter := mail.Message{Stream: mail.Stream{Sender: quorum.PublicKey{8: 7}}}
	attestation := mail.Attestation{Claim: mail.Claim{Stream: letter.Stream, Position: mail.Position{Number: 1}}}
	proposal := func(box mail.Box) *peer.Propose {
		item := peer.Item{Update: stream.Update{Box: box, Stream: letter.Stream}, Position: attestation.Position}
		return &peer.Propose{Round: 9, Items: []peer.Item{item}}
	}
	outbox, inbox, vote, timer := proposal(mail.Outbox), proposal(mail.Inbox), &peer.Vote{Round: 9}, []any{"timer"}
	certified, receipt := &peer.Certified{Attestation: attestation}, &peer.Receipt{Attestation: attestation}

	source.turn(12*ms, []any{core.Call{Request: call.Send{Messages: []mail.Message{letter}}}}, nil, nil, 0)
	source.turn(33*ms, timer, slow, outbox, 0)
	quick.turn(44*ms, from(source, outbox, 0), source, vote, ms)
	slow.turn(47*ms, from(source, outbox, 3*ms), source, vote, 30*ms)
	source.turn(56*ms, from(quick, vote, 0), nil, nil, 0)
	source.dialling = true
	source.turn(88*ms, from(slow, vote, 0), destination, certified, 0)
	destination.turn(139*ms, from(source, certified, 0), nil, nil, 0)
	destination.turn(200*ms, from(witness, &peer.Linked{}, 0), nil, nil, 0)
	destination.turn(240*ms, timer, witness, inbox, 0)
	witness.turn(252*ms, from(destination, inbox, 0), destination, vote, 2*ms)
	destination.turn(265*ms, from(witness, vote, 0), source, receipt, 0)
	source.turn(276*ms, from(destination, receipt, 0), nil, nil, 0, call.Reply{Event: call.Delivered{Attestation: attestation}})

	for _, n := range []*node{source, quick, slow, destination, witness} {
		log.Steps = append(log.Steps, n.ring.Take(zero)...)
	}
	name, _ := journey.Sample(1).Name(&letter.Stream)
	log.Messages = []journey.Message{{Stream: name, Number: 1, Wait: journey.Ticks(290 * ms)}}
	return log
}

func activities(j *journey.Journey) map[string]time.Duration {
	spent := map[string]time.Duration{}
	for a := range journey.Activities {
		if j.On(a) != 0 {
			spent[a.String()] = j.On(a)
		}
	}
	return spent
}

func TestAJourneyGoesThroughTheLastVoter(t *testing.T) {
	log := record()
	j := log.Trace()[0]
	want := map[string]time.Duration{
		"network": 80 * ms, "sending": ms, "computing": 9 * ms, "CPU wait": 3 * ms, "disk": 32 * ms,
		"batch": 20 * ms, "client": 5 * ms, "handshake": 40 * ms, "handover": 100 * ms,
	}
	if got := activities(&j); !reflect.DeepEqual(got, want) {
		t.Errorf("it spent %v, want %v", got, want)
	}
	if j.In(journey.Admit) != 22*ms || j.In(journey.Certify) != 54*ms || j.In(journey.Record) != 126*ms {
		t.Errorf("its phases are %v", j.Spent)
	}
}

// On a slow disk, the last vote of a round is often the coordinator's own.
func TestAJourneyGoesThroughTheCoordinatorsOwnVote(t *testing.T) {
	source, voter := newNode(1), newNode(2)
	letter := mail.Message{Stream: mail.Stream{Sender: quorum.PublicKey{8: 7}}}
	attestation := mail.Attestation{Claim: mail.Claim{Stream: letter.Stream, Position: mail.Position{Number: 1}}}
	item := peer.Item{Update: stream.Update{Box: mail.Outbox, Stream: letter.Stream}, Position: attestation.Position}
	vote := &peer.Vote{Round: 9}

	source.turn(12*ms, []any{core.Call{Request: call.Send{Messages: []mail.Message{letter}}}}, nil, nil, 0)
	source.at = 33 * ms
	source.Working("timer")
	source.Sending(voter.key, &peer.Propose{Round: 9, Items: []peer.Item{item}}, false)
	source.turn(33*ms, nil, source, vote, 50*ms)
	source.turn(84*ms, from(source, vote, 0), voter, &peer.Certified{Attestation: attestation}, 0)
	voter.turn(95*ms, from(source, &peer.Certified{Attestation: attestation}, 0), source, &peer.Receipt{Attestation: attestation}, 0)
	source.turn(106*ms, from(voter, &peer.Receipt{Attestation: attestation}, 0), nil, nil, 0,
		call.Reply{Event: call.Delivered{Attestation: attestation}})

	name, _ := journey.Sample(1).Name(&letter.Stream)
	log := journey.Log{
		Steps:    append(source.ring.Take(zero), voter.ring.Take(zero)...),
		Messages: []journey.Message{{Stream: name, Number: 1, Wait: journey.Ticks(117 * ms)}},
	}
	if j := log.Trace()[0]; j.On(journey.Untraced) != 0 || j.On(journey.Disk) != 50*ms || j.In(journey.Admit) != 22*ms {
		t.Errorf("it spent %v, of which %v on admission", activities(&j), j.In(journey.Admit))
	}
}

func TestTheCriticalStepsGiveTheSameJourney(t *testing.T) {
	log := record()
	if short := log.Critical(); len(short.Steps) >= len(log.Steps) || !reflect.DeepEqual(short.Trace(), log.Trace()) {
		t.Errorf("%d steps of %d give %v", len(short.Steps), len(log.Steps), short.Trace())
	}
}

func TestALostStepLeavesTheEarlierTimeUntraced(t *testing.T) {
	log := record()
	log.Steps = log.Steps[:len(log.Steps)-1] // the witness's
	if j := log.Trace()[0]; j.On(journey.Untraced) != 265*ms {
		t.Errorf("it spent %v", activities(&j))
	}
}

func TestALogSurvivesItsEncoding(t *testing.T) {
	log := record()
	log.Steps[0].Arrived, log.Steps[0].Behind = log.Steps[0].Arrived-1e6, -1
	text, err := json.Marshal(log)
	var read journey.Log
	if err != nil || json.Unmarshal(text, &read) != nil || len(read.Steps) != len(log.Steps) {
		t.Fatalf("%s: %v", text, err)
	}
	if read.Steps[0] != log.Steps[0] || !reflect.DeepEqual(read.Trace(), log.Trace()) {
		t.Errorf("%v came back as %v", log, read)
	}
}
