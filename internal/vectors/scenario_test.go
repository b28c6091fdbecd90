package vectors

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The verdicts.
const (
	accepted = "accepted"
	missing  = "missing"
	invalid  = "invalid"
	fork     = "fork"
)

type scenarios struct {
	Network   json.RawMessage `json:"network"`
	Home      address.Address `json:"home"`
	Setup     []step          `json:"setup"`
	Scenarios []scenario      `json:"scenarios"`
}

type scenario struct {
	Name  string `json:"name"`
	Steps []step `json:"steps"`
}

type step struct {
	Note      string        `json:"note"`
	Now       int64         `json:"now"`
	JudgedAt  int64         `json:"judged_at,omitempty"` // the verifier's time afterwards, if that is not Now
	Type      string        `json:"type"`
	Bytes     blob          `json:"bytes"`
	Challenge blob          `json:"challenge,omitempty"` // that a Checkpoint answers
	Among     blob          `json:"among,omitempty"`     // if that is for a bundle
	Verdict   string        `json:"verdict"`
	Heads     []quorum.Hash `json:"heads"`
	Revision  quorum.Hash   `json:"revision"`
	Signers   quorum.Roster `json:"signed_both,omitempty"`
}

// run shows a step's bytes to a verifier, and fills in what came of it.
func (s step) run(t *testing.T, n *chain.Network, v *chain.Verifier) step {
	t.Helper()
	value, machine := decoders()[s.Type](), time.UnixMilli(s.Now)
	now := v.Clock(machine)
	err := wire.Decode(s.Bytes, value)
	if err != nil {
		t.Fatalf("%s: %v", s.Note, err)
	}
	s.Heads, s.Signers, s.JudgedAt = nil, nil, 0
	switch value := value.(type) {
	case *chain.Proof:
		err = v.Offer(machine, value)
	case *chain.Checkpoint:
		challenge := new(chain.Challenge)
		var among *chain.Among
		if s.Among != nil {
			among = new(chain.Among)
			err = wire.Decode(s.Among, among)
		}
		if wire.Decode(s.Challenge, challenge) != nil || !v.Rewind(machine, challenge, value, among) {
			err = chain.ErrInvalid
		}
	case *chain.Revision:
		err = v.Revise([]chain.Revision{*value})
	case *chain.Ref:
		_, err = v.Key(now, *value)
	case *mail.Attestation:
		err = value.VerifyGenuine(n, v, now)
	case *mail.Receipt:
		err = value.Verify(n, v, now)
	case *chain.Fork:
		s.Signers, err = value.Check(n)
	}
	s.Verdict, s.Revision = verdict(err), v.Network().LatestID()
	if now = v.Clock(machine); now.After(machine) {
		s.JudgedAt = now.UnixMilli()
	}
	for _, head := range v.Heads(address.Prefix{}) {
		s.Heads = append(s.Heads, head.Ref.ID)
	}
	return s
}

func verdict(err error) string {
	switch {
	case err == nil:
		return accepted
	case errors.As(err, new(*chain.MissingError)):
		return missing
	case errors.As(err, new(*chain.ForkError)), errors.As(err, new(*chain.RivalRevisionError)):
		return fork
	case errors.Is(err, chain.ErrInvalid):
		return invalid
	}
	return err.Error()
}

// stage is a network of eight sections and a verifier in 000, which has trusted
// them all once. It records what the verifier is shown.
type stage struct {
	*chaintest.Builder
	t     *testing.T
	v     *chain.Verifier
	steps []step
}

var home address.Address

func newVerifier(t *testing.T, n *chain.Network, reach chain.Reach) *chain.Verifier {
	v, err := chain.NewVerifier(n, kv.NewMemory())
	if err != nil {
		t.Fatal(err)
	}
	v.Follow(home, reach)
	return v
}

func newStage(t *testing.T, reach chain.Reach) *stage {
	return newStageOf(t, chaintest.Config{Name: "vectors"}, reach)
}

func newStageOf(t *testing.T, config chaintest.Config, reach chain.Reach) *stage {
	s := &stage{Builder: chaintest.New(config), t: t}
	s.v = newVerifier(t, s.Network, reach)
	s.Advance(24 * time.Hour)
	s.SplitTo(3)
	s.show("a newcomer gets links alone", missing, &chain.Proof{Links: s.Links})
	s.show("and then a checkpoint", accepted, &chain.Proof{Checkpoint: s.Checkpoint(s.At("000").Ref)})
	for _, prefix := range []string{"010", "100", "110"} {
		s.show("a trail confirms links that came before", accepted, s.proof(s.At(prefix)))
	}
	s.trusts(s.Heads()...)
	return s
}

// proof returns links with the real trail to a key.
func (s *stage) proof(key chain.Trusted, links ...chain.Link) *chain.Proof {
	return &chain.Proof{Links: links, Trail: s.Trail(home, key.Ref)}
}

// second shows the trail by the other way to a key that follows from an expired one, which is not enough alone.
func (s *stage) second(key chain.Trusted) {
	s.t.Helper()
	for _, by := range s.SecondWay(home, key.Prefix) {
		if !by.Live(s.Network, s.Now) {
			s.Renew(by)
		}
	}
	s.refuse("a trail by the other way", missing, &chain.Proof{Trail: s.SecondTrail(home, key.Ref)})
}

func (s *stage) show(note, want string, value wire.Value) {
	s.t.Helper()
	next := step{Note: note, Now: s.Now.UnixMilli(), Bytes: wire.Encode(value)}
	switch value.(type) {
	case *chain.Proof:
		next.Type = "Proof"
	case *chain.Revision:
		next.Type = "Revision"
	case *chain.Ref:
		next.Type = "Ref"
	case *chain.Fork:
		next.Type = "Fork"
	case *mail.Attestation:
		next.Type = "Attestation"
	case *mail.Receipt:
		next.Type = "Receipt"
	}
	s.record(next, want)
}

func (s *stage) record(next step, want string) {
	s.t.Helper()
	if next = next.run(s.t, s.Network, s.v); want != anyVerdict && next.Verdict != want {
		s.t.Fatalf("%s: the verdict is %s, want %s", next.Note, next.Verdict, want)
	}
	s.steps = append(s.steps, next)
}

// refuse shows a proof, which must move no head.
func (s *stage) refuse(note, want string, proof *chain.Proof) {
	s.t.Helper()
	s.show(note, want, proof)
	if last := s.steps[len(s.steps)-2:]; !slices.Equal(last[0].Heads, last[1].Heads) {
		s.t.Fatalf("%s: the heads moved", note)
	}
}

func (s *stage) trusts(keys ...chain.Trusted) {
	s.t.Helper()
	for _, key := range keys {
		if _, err := s.v.Key(s.Now, key.Ref); err != nil {
			s.t.Fatalf("key %v: %v", key.Ref, err)
		}
	}
}

// reported checks that the verifier holds evidence against these keys alone.
func (s *stage) reported(keys ...chain.Trusted) {
	s.t.Helper()
	forks := s.v.Forks()
	if len(forks) != len(keys) {
		s.t.Fatalf("%d forks are stored, want %d", len(forks), len(keys))
	}
	for _, evidence := range forks {
		s.show("a stranger checks the evidence", accepted, evidence)
		culprits := s.steps[len(s.steps)-1].Signers
		if !slices.ContainsFunc(keys, func(k chain.Trusted) bool { return k.Ref == evidence.Key.Ref(s.Network) }) ||
			len(culprits) < evidence.Key.Roster.Witnesses() {
			s.t.Fatalf("the evidence is against %v and names %d", evidence.Key.Ref(s.Network), len(culprits))
		}
	}
}

// age lets every key expire, renews some sections, and brings the verifier's own up to date.
func (s *stage) age(renew ...string) {
	s.t.Helper()
	s.Advance(7 * time.Hour)
	own := s.Renew(s.At("000"))
	s.show("the verifier returns", accepted, &chain.Proof{Links: []chain.Link{s.Last()}, Checkpoint: s.Checkpoint(own.Ref)})
	for _, prefix := range renew {
		s.Renew(s.At(prefix))
	}
}

// since returns the links that a builder has made after the first n.
func since(b *chaintest.Builder, n int) []chain.Link { return b.Links[n:] }

func TestAttackVectors(t *testing.T) {
	start := newStage(t, chain.Home)
	file := scenarios{Network: start.Network.File(), Home: home, Setup: start.steps}
	all := slices.Concat(stories(), clientStories(), revisionStories(), clockStories())
	for i, story := range all {
		t.Run(story.name, func(t *testing.T) {
			if i < len(stories()) {
				story.tell(newStage(t, chain.Neighbourhood))
			}
			s := newStage(t, chain.Home)
			story.tell(s)
			file.Scenarios = append(file.Scenarios, scenario{story.name, s.steps[len(file.Setup):]})
		})
	}
	if len(file.Scenarios) == len(all) {
		golden(t, "attacks.json", file)
	}
}

// TestAttackVectorsStandAlone uses the file as a second implementation would.
func TestAttackVectorsStandAlone(t *testing.T) {
	var file scenarios
	read(t, "attacks.json", &file)
	n, err := chain.ParseNetwork(file.Network)
	if err != nil {
		t.Fatal(err)
	}
	for _, scenario := range file.Scenarios {
		v := newVerifier(t, n, chain.Home)
		for _, want := range slices.Concat(file.Setup, scenario.Steps) {
			if got := want.run(t, n, v); jsonOf(got) != jsonOf(want) {
				t.Errorf("%s: %s: got %s with heads %v", scenario.Name, want.Note, got.Verdict, got.Heads)
			}
		}
	}
}
