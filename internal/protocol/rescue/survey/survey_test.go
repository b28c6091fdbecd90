package survey_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
	"github.com/lanternet/lanternet/quorum"
)

// network is one section of seven, as an operator's calls find it. The first member also answers as the anchor.
type network struct {
	*chaintest.Builder
	key     chain.Trusted
	silent  quorum.Seats // do not answer the operator
	missing quorum.Seats // do not answer the other members
	forged  quorum.Seats // have an impostor at their APIs
	rivals  quorum.Seats // report another key of the same generation
	waiting bool
	forgot  bool
}

func newNetwork() *network {
	b := chaintest.New(chaintest.Config{Seats: 7})
	return &network{Builder: b, key: b.Genesis()}
}

func (*network) Post(context.Context, string, *order.Page) error { return nil }

func (*network) AtOnce() int { return 1 }

func (*network) Pause(context.Context, time.Duration) {}

func (*network) Rescue(context.Context, string, []order.Entry) error { return errors.ErrUnsupported }

func (w *network) Survey(_ context.Context, api string, q order.Question) (order.Answer, error) {
	census := w.Census(w.key)
	seat := slices.IndexFunc(census.Members, func(n chain.Node) bool { return n.API == api })
	if seat < 0 || w.silent.Has(seat) {
		return order.Answer{}, context.DeadlineExceeded
	}
	answer := order.Answer{Heads: []chain.Ref{w.key.Ref}, Description: &order.Description{Key: *w.key.Key, Census: census}}
	answer.Report = order.Report{
		Node: w.key.Roster[seat], Key: w.key.Ref, Serving: !w.waiting, Waiting: w.waiting, Missing: w.missing,
		Forgot: w.forgot, Root: w.key.Root,
	}
	if w.rivals.Has(seat) {
		answer.Report.Key.ID[0]++
	}
	if !w.forged.Has(seat) {
		answer.Signature = w.Network.Sign(w.Secret(answer.Report.Node), answer.Digest(w.Network, q.Nonce))
	}
	return answer, nil
}

// find returns what a survey finds of the section, which has no cause if the section has not stopped.
func (w *network) find(t *testing.T) *survey.Finding {
	t.Helper()
	s, err := survey.Take(t.Context(), w.Network, w, w.Census(w.key).Members[0].API)
	if err != nil {
		t.Fatal(err)
	}
	stopped, _ := s.Findings(t.Context(), w.Now)
	return append(stopped, new(survey.Finding))[0]
}

const lastTwo, lastThree, lastFour quorum.Seats = 0b1100000, 0b1110000, 0b1111000

func TestASurveySaysWhyASectionHasStopped(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*network)
		want  survey.Cause
	}{
		"two are down": {func(w *network) { w.silent, w.missing = lastTwo, lastTwo }, ""},
		"the rest wait for two": {
			func(w *network) { w.silent, w.missing, w.waiting = lastTwo, lastTwo, true }, survey.Waiting,
		},
		"three are down":            {func(w *network) { w.silent, w.missing = lastThree, lastThree }, survey.NoQuorum},
		"three are impostors":       {func(w *network) { w.forged, w.missing = lastThree, lastThree }, survey.NoQuorum},
		"none serves":               {func(w *network) { w.waiting = true }, survey.Stalled},
		"all have lost their disks": {func(w *network) { w.waiting, w.forgot = true, true }, survey.Waiting},
		"three hold a rival key":    {func(w *network) { w.rivals = lastThree }, survey.Disputed},
		"two claim a rival key":     {func(w *network) { w.rivals = lastTwo }, ""},
		"three serve no API":        {func(w *network) { w.silent = lastThree }, ""},
		"the key has expired":       {func(w *network) { w.Advance(2 * w.Network.Params.Lifetime) }, survey.Expired},
	} {
		w := newNetwork()
		c.fault(w)
		if got := w.find(t).Cause; got != c.want {
			t.Errorf("%s: the cause is %q, want %q", name, got, c.want)
		}
	}
}

// relay changes the answers that it passes on.
type relay struct {
	*network
	change func(*order.Answer)
}

func (r relay) Survey(ctx context.Context, api string, q order.Question) (order.Answer, error) {
	answer, err := r.network.Survey(ctx, api, q)
	r.change(&answer)
	return answer, err
}

func TestARelayCannotChangeAnAnchorsKeys(t *testing.T) {
	for name, change := range map[string]func(*order.Answer){
		"heads":      func(a *order.Answer) { a.Heads = append(a.Heads, a.Heads...) },
		"live heads": func(a *order.Answer) { a.Live = a.Heads },
	} {
		w := newNetwork()
		if _, err := survey.Take(t.Context(), w.Network, relay{w, change}, w.Census(w.key).Members[0].API); err == nil {
			t.Errorf("the survey took %s that the anchor had not signed", name)
		}
	}
}

func TestASecondOperatorSignsADraftOnlyWhileItsAbsentStillAre(t *testing.T) {
	for name, c := range map[string]struct {
		first, second quorum.Seats
		same          bool
	}{
		"no change":        {lastThree, lastThree, true},
		"one has returned": {lastFour, lastThree, false},
	} {
		w := newNetwork()
		w.silent, w.missing = c.first, c.first
		first := w.find(t).Draft(w.Network, w.Now, nil)
		w.Advance(time.Minute)
		w.silent, w.missing = c.second, c.second
		if second := w.find(t).Draft(w.Network, w.Now, first); (second.Key == first.Key) != c.same {
			t.Errorf("%s: the drafts are the same: %v", name, !c.same)
		}
	}
}

func TestAnOrdersFileCarriesItsSignaturesWithinItsNetwork(t *testing.T) {
	w := newNetwork()
	w.silent, w.missing = lastThree, lastThree
	n, draft := w.Network, w.find(t).Draft(w.Network, w.Now, nil)
	var file []byte
	for _, signer := range n.Latest().Signers()[:2] {
		draft.Sign(n, w.Secret(signer))
		file, _ = survey.File(n, []*survey.Draft{draft})
		drafts, err := survey.Parse(n, file)
		if err != nil {
			t.Fatal(err)
		}
		draft = drafts[w.key.Ref]
	}
	if entry, missing := draft.Entry(n); missing != 0 || entry.Check(n, w.Now) != nil {
		t.Errorf("after two operators, %d signatures are missing: %v", missing, entry.Check(n, w.Now))
	}
	if _, err := survey.Parse(chaintest.New(chaintest.Config{Name: "other"}).Network, file); err == nil {
		t.Error("another network took the order")
	}
}

func TestTooFewSurvivorsGetNoOrderBeforeTheirKeyHasSettled(t *testing.T) {
	const allButTwo quorum.Seats = 0b1111100
	w := newNetwork()
	w.silent, w.missing = allButTwo, allButTwo
	if w.find(t).Rescuable() {
		t.Error("two of seven get an order, though the other five could yet make a key")
	}
	if w.Advance(2 * w.Network.Params.Lifetime); !w.find(t).Rescuable() {
		t.Error("they get none after the expiry either")
	}
}

// handingOver is a section that makes a new key once all its members have reported. The last report names that key,
// as a neighbour's in a later wave would.
type handingOver struct {
	*network
	first   chain.Trusted
	reports int
}

func (h *handingOver) Survey(ctx context.Context, api string, q order.Question) (order.Answer, error) {
	answer, err := h.network.Survey(ctx, api, q)
	if q.Describe == nil && !q.Heads {
		h.reports++
	}
	if h.reports == len(h.first.Roster) && h.key.Ref == h.first.Ref {
		h.key = h.Renew(h.first)
		answer.Report.Neighbours = []chain.Ref{h.key.Ref}
		answer.Signature = h.Network.Sign(h.Secret(answer.Report.Node), answer.Digest(h.Network, q.Nonce))
		return answer, err
	}
	if h.key.Ref != h.first.Ref {
		answer.Description.Steps = []chain.Step{{Parent: *h.first.Key, Link: h.Last()}}
	}
	return answer, err
}

func TestASectionThatHandsOverDuringASurveyHasNotStopped(t *testing.T) {
	w := newNetwork()
	w.Rooted = true
	h := &handingOver{network: w, first: w.key}
	s, err := survey.Take(t.Context(), w.Network, h, w.Census(w.key).Members[0].API)
	if err != nil || w.key.Ref == h.first.Ref {
		t.Fatalf("the survey has met no handover, and says %v", err)
	}
	if stopped, _ := s.Findings(t.Context(), w.Now); len(stopped) > 0 {
		t.Errorf("the survey calls the section %s", stopped[0].Cause)
	}
}
