package core_test

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// These tests are of one rule: whatever it is sent, an honest node hands out only proofs that are good.

// These cover deeper networks. They are off because they take minutes. Turn them on, by `make campaign`, before a release. No gain was
// measured, and it has no journal entry.
var long = flag.Bool("long", false, "also run the tests that take minutes")

// realSeats is the size of a section under the default parameters.
const realSeats = 25

// newRealNetwork is newAgedNetwork with the default parameters, and sections of their real size.
func newRealNetwork(t testing.TB, depth, links int, stale ...int) *network {
	params := chain.DefaultParams()
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "core", Params: params, Scheme: quorum.Ed25519(), Now: w.now, Links: links}
	for i := range realSeats << depth {
		n := w.add(address.Address{byte(i / realSeats << (8 - depth)), byte(i)})
		n.API = fmt.Sprint("http://n", i)
		config.Nodes = append(config.Nodes, genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, API: n.API, Address: n.Address, Anchor: i == 0, Stale: slices.Contains(stale, i)})
	}
	w.found(config)
	return w
}

// clientAt returns a client's verifier. A stale one holds only the first keys of other sections.
func (w *network) clientAt(home address.Address, stale bool) *chain.Verifier {
	v, _ := chain.NewVerifier(w.Network, kv.NewMemory())
	v.Follow(home, chain.Home)
	v.Inherit(w.genesis.Trust(home, stale))
	return v
}

// prove asks a node for a proof as a client would, and waits for as long.
func (w *network) prove(n *node, v *chain.Verifier, section address.Prefix) (call.Proved, bool) {
	id := w.call(n, call.Prove{Address: section.First(), Known: v.Known(section)})
	for i := 0; i < 80 && len(w.events[id]) == 0; i++ {
		w.run(100 * time.Millisecond)
	}
	if len(w.events[id]) == 0 {
		return call.Proved{}, false
	}
	proved, ok := w.events[id][0].(call.Proved)
	return proved, ok
}

// plantProof has a hostile member of a node's section hand it a proof. No stranger can make it read a trail unasked.
func (w *network) plantProof(n *node, links []chain.Link, trail []chain.Vouch) {
	before := w.status(n)
	fellows := slices.DeleteFunc(slices.Clone(before.Key.Roster), func(key quorum.PublicKey) bool { return key == n.Key })
	w.tell(n, fellows[0], attack.Hand(before.Key.Prefix, chain.Proof{Links: links, Trail: trail}))
	if before.Stage == call.Member && w.status(n).Counters.Proofs == before.Counters.Proofs {
		w.Fatal("the node has not looked at the proof")
	}
}

// publicProof returns the links and the trail from the first of four sections to the last. Any node tells anybody.
func (w *network) publicProof(old chain.Ref) ([]chain.Link, []chain.Vouch) {
	size, stranger := len(w.nodes)/4, secret("stranger").Public()
	home, between, far := w.nodes[0], w.nodes[size], w.nodes[3*size]
	first := only[*peer.Tell](w.tell(between, stranger, &peer.Ask{Address: far.Address, Known: chain.Known{Scope: old.Prefix, Heads: []chain.Ref{old}}}))[0]
	unproved := chain.Known{Scope: old.Prefix, Heads: []chain.Ref{old}, Tips: []chain.Ref{first.Key}}
	vouched := only[*peer.Tell](w.tell(between, stranger, &peer.Ask{Address: far.Address, Known: unproved}))[0]
	second := only[*peer.Tell](w.tell(home, stranger, &peer.Ask{Address: between.Address}))[0]
	return first.Proof.Links, slices.Concat(vouched.Proof.Trail, second.Proof.Trail)
}

// plantTrail has the real trail confirm the last section's new key, so that
// the unsigned one which then comes with its link is not needed.
func (w *network) plantTrail(old chain.Ref) {
	size := len(w.nodes) / 4
	links, trail := w.publicProof(old)
	orphan := chain.Link{Statement: chain.Statement{Parent: quorum.Hash{1}, Birth: w.now}}
	junk := chain.Vouch{By: w.status(w.nodes[0]).Key, For: trail[0].For}
	for _, n := range w.nodes[:size] {
		w.plantProof(n, []chain.Link{orphan}, trail)
		w.plantProof(n, links, []chain.Vouch{junk})
	}
}

func TestAPlantedTrailDoesNotStopReceipts(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 2, 1)
	far := w.nodes[3*realSeats:]
	old := w.status(far[0]).Ref
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool { // so that the anchor is not told
		return to != w.nodes[0].Key || !slices.Contains(far, from)
	}
	w.turn(far[realSeats-1], core.Leave{}) // ordinary churn gives the far section a new key
	if w.run(10 * time.Second); w.status(far[0]).Ref == old {
		t.Fatal("no handover")
	}
	w.pass = nil
	w.plantTrail(old)
	s := w.writer(0)
	message := s.write(1, 1)
	for _, after := range []time.Duration{0, 2 * time.Minute} {
		w.run(after)
		for i, n := range w.nodes[:realSeats] {
			v := w.clientAt(mail.AddressOf(s.stream.Sender), false)
			send := w.call(n, call.Send{Messages: message, Known: v.Known(old.Prefix)})
			w.run(time.Second)
			proved, _ := w.prove(n, v, old.Prefix)
			receipt := w.events[send][len(w.events[send])-1].(call.Delivered)
			_, withReceipt := v.Add(w.now, &receipt.Proof)
			_, asked := v.Add(w.now, &proved.Proof)
			if err := errors.Join(withReceipt, asked); errors.Is(err, chain.ErrInvalid) {
				t.Fatalf("after %v, member %d gives an invalid proof: %v", after, i, err)
			}
			if err := receipt.Attestation.Verify(w.Network, v, w.now); err != nil {
				t.Fatalf("after %v, the receipt from member %d: %v", after, i, err)
			}
		}
	}
}

// renewedFarSection returns a small network whose last section has just renewed, with its key before that.
func renewedFarSection(t *testing.T) (w *network, old chain.Ref) {
	w = newNetwork(t, 2)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { // so that the anchor is not told
		return !is[*peer.Announce](m)
	}
	far := w.nodes[3*seats]
	for old = w.status(far).Ref; w.status(far).Ref == old; {
		w.run(10 * time.Second)
	}
	w.run(10 * time.Second)
	return w, old
}

// provesWell checks that a node convinces a client, which holds their own section's key, of a far one.
func (w *network) provesWell(n *node, far address.Prefix) {
	w.Helper()
	v := w.clientAt(n.Address, false)
	v.Inherit([]*chain.Key{new(w.status(n).Key)})
	proved, ok := w.prove(n, v, far)
	if _, err := v.Add(w.now, &proved.Proof); !ok || err != nil {
		w.Fatalf("answered %v, with the verdict %v", ok, err)
	}
}

func TestAPlantedTrailIsNotServedWhileNoMailFlows(t *testing.T) {
	t.Parallel()
	w, old := renewedFarSection(t)
	w.plantTrail(old)
	w.provesWell(w.nodes[0], old.Prefix)
}

// A node needs a trail only as far as its neighbour's vouch. Its clients need the vouch after that.
func TestTheEndOfATrailIsCheckedThoughTheNodeDoesNotNeedIt(t *testing.T) {
	t.Parallel()
	w, old := renewedFarSection(t)
	links, trail := w.publicProof(old)
	a := w.reopen(w.nodes[0]) // it has none of its section's own vouches yet
	a.Learn(&chain.Proof{Links: links, Trail: []chain.Vouch{trail[0], {By: *a.Own().Key, For: trail[0].By.Ref(w.Network)}}})
	v := w.clientAt(a.Home(), false)
	v.Inherit([]*chain.Key{a.Own().Key})
	known := v.Known(old.Prefix)
	known.Tips = append(known.Tips, trail[0].For) // as if links alone had not convinced it
	proof, whole := a.Proof(trail[0].For, known)
	if _, err := v.Add(w.now, &proof); whole || len(proof.Trail) != 1 || errors.Is(err, chain.ErrInvalid) {
		t.Errorf("a trail of %d vouches, said to be whole: %v, gets the verdict %v", len(proof.Trail), whole, err)
	}
}

// The relays' trail is good, so to ask again would only bring the same one.
func TestAMemberThatLacksItsOwnSectionsVouchAnswersWithTheRestOfTheTrail(t *testing.T) {
	t.Parallel()
	w, old := renewedFarSection(t)
	member := w.nodes[0]
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		return to != member.Key || !is[*peer.Vouched](m) && !is[*peer.VouchVote](m)
	}
	w.start(member)
	w.run(time.Second)
	known := chain.Known{Scope: old.Prefix, Heads: []chain.Ref{old}, Tips: []chain.Ref{w.status(w.nodes[3*seats]).Ref}}
	id := w.call(member, call.Prove{Address: old.Prefix.First(), Known: known})
	w.run(time.Second)
	if proved, ok := w.events[id][0].(call.Proved); !ok || len(proved.Proof.Trail) != 1 {
		t.Errorf("the answer is %v", w.events[id])
	}
}

// reopen returns the atlas that a node would have after a restart.
func (w *network) reopen(n *node) *atlas.Atlas {
	a, err := atlas.Open(&env.Env{Net: w.Network, Store: n.store, Now: w.now, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		w.Fatal(err)
	}
	a.Move(n.Address, chain.Neighbourhood)
	return a
}

func TestAProposalCarriesOnlyWhatItsCoordinatorHasChecked(t *testing.T) {
	t.Parallel()
	w, old := renewedFarSection(t)
	links, trail := w.publicProof(old)
	twin := links[0]
	twin.Certificate = quorum.Certificate{}
	orphan := chain.Link{Statement: chain.Statement{Parent: quorum.Hash{1}, Birth: w.now}}
	a := w.reopen(w.nodes[0])
	a.Learn(&chain.Proof{Links: []chain.Link{orphan}, Trail: trail})
	proof := a.News(trail[0].For, a.Arrived(append(links, twin, orphan)))
	if len(proof.Links) != len(links) || len(proof.Trail) > 0 {
		t.Errorf("it passes on %d links of which %d are good, and %d unsigned vouches", len(proof.Links), len(links), len(proof.Trail))
	}
}

// spoil has a relay break one signature of the links in an answer, whichever way they run.
func spoil(answer *peer.Answer) bool {
	if tell, ok := peer.DecodeAs[*peer.Tell](answer.Body); ok && len(tell.Proof.Links) > 0 {
		tell.Proof.Links[0].Certificate.Signatures[0] = quorum.Signature{}
		answer.Body = peer.Encode(tell)
		return true
	}
	if history, ok := peer.DecodeAs[*peer.History](answer.Body); ok {
		history.Steps[0].Link.Certificate.Signatures[0] = quorum.Signature{}
		answer.Body = peer.Encode(history)
		return true
	}
	return false
}

// staleClientsCatchUp has clients ask each member of the first section, four times, for the last section's chain.
func (w *network) staleClientsCatchUp(size int) {
	w.Helper()
	far := w.genesis.Sections[len(w.genesis.Sections)-1].Key.Prefix
	for try := range 4 * size {
		v := w.clientAt(w.nodes[0].Address, true)
		proved, ok := w.prove(w.nodes[try%size], v, far)
		// Its key there has expired, so all the links and a good trail leave it in need of just a second trail.
		_, err := v.Add(w.now, &proved.Proof)
		if missing, is := errors.AsType[*chain.MissingError](err); is && !missing.Links && proved.Key.Prefix == far && v.Unseconded(w.now, proved.Key) {
			err = nil
		}
		if !ok || err != nil {
			w.Fatalf("try %d: answered %v, with the verdict %v", try, ok, err)
		}
	}
}

// Nearly every node holds a far key without its chain. The clients' own members are all honest.
func TestAThirdOfTheRelaysCannotSpoilTheLinksThatClientsGet(t *testing.T) {
	t.Parallel()
	for _, depth := range []int{2, 4, 6} {
		t.Run(fmt.Sprint(depth, " hops"), func(t *testing.T) {
			if t.Parallel(); depth > 4 && !*long {
				t.Skip("it runs 1,600 nodes; use -long")
			}
			w := newRealNetwork(t, depth, 12)
			random, hostile, spoilt := rand.New(rand.NewPCG(1, 2)), map[*node]bool{}, false
			for first := realSeats; first < len(w.nodes); first += realSeats {
				for _, seat := range random.Perm(realSeats)[:8] {
					hostile[w.nodes[first+seat]] = true
				}
			}
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				if answer, ok := m.(*peer.Answer); ok && hostile[from] {
					spoilt = spoil(answer) || spoilt
				}
				return true
			}
			if w.staleClientsCatchUp(realSeats); !spoilt {
				t.Error("no answer passed a hostile relay")
			}
		})
	}
}

// handedAnswers is, for each packet, the nodes that have been handed an answer to it.
type handedAnswers map[quorum.Hash][]quorum.PublicKey

// relayed returns a message if it is an answer that its sender only passes on.
func (h handedAnswers) relayed(from *node, to quorum.PublicKey, m peer.Message) (*peer.Answer, bool) {
	answer, ok := m.(*peer.Answer)
	if !ok {
		return nil, false
	}
	h[answer.Packet] = append(h[answer.Packet], to)
	return answer, slices.Contains(h[answer.Packet], from.Key)
}

// There is one hostile node in the whole network: whichever the far section's answers first come through.
func TestOneRelayCannotKeepASectionsClientsFromAChain(t *testing.T) {
	t.Parallel()
	for name, tamper := range map[string]func(*peer.Answer) bool{
		"by spoiling links":    spoil,
		"by cutting the trail": func(answer *peer.Answer) bool { answer.Trail, answer.Subject = nil, nil; return true },
		"by cutting the history": func(answer *peer.Answer) bool {
			history, ok := peer.DecodeAs[*peer.History](answer.Body)
			if ok {
				answer.Body = peer.Encode(&peer.History{Steps: history.Steps[:1]})
			}
			return ok
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newRealNetwork(t, 4, 12)
			var hostile *node
			handed := handedAnswers{}
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				answer, ok := handed.relayed(from, to, m)
				if chosen := hostile == nil || hostile == from; ok && chosen {
					if tamper(answer) {
						hostile = from
					}
				}
				return true
			}
			if w.staleClientsCatchUp(realSeats); hostile == nil {
				t.Error("no answer passed a relay")
			}
		})
	}
}

func TestAClientGetsManyPagesFromANodeThatHeldNoneOfThem(t *testing.T) {
	t.Parallel()
	w := newAgedNetwork(t, 2, 3*chain.PageLinks)
	far, v := w.genesis.Sections[3].Key.Ref(w.Network), w.clientAt(w.nodes[0].Address, true)
	for range 4 {
		proved, _ := w.prove(w.nodes[0], v, far.Prefix)
		v.Add(w.now, &proved.Proof)
	}
	if key, held := v.Pending(far.Prefix.First()); !held || key.Ref != far || !v.Unseconded(w.now, far) {
		t.Fatal("four pages have not brought all the links and a trail")
	}
	// Its key there has expired, so one that walks asks the anchors too.
	id := w.call(w.nodes[0], call.Prove{Address: far.Prefix.First(), Known: v.Known(far.Prefix), Checkpoint: true})
	w.run(time.Second)
	if proved, ok := w.events[id][0].(call.Proved); ok && len(proved.Proof.Links) == 0 {
		v.Add(w.now, &proved.Proof)
	}
	if _, err := v.Key(w.now, far); err != nil {
		t.Error(err)
	}
}

// A receipt file needs the anchors' checkpoint for the recipient's section, and one relay takes it off every answer.
func TestOneRelayCannotKeepASectionsClientsFromACheckpoint(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 3, 12)
	var hostile *node
	handed := handedAnswers{}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		answer, ok := handed.relayed(from, to, m)
		if chosen := hostile == nil || hostile == from; ok && chosen {
			if tell, ok := peer.DecodeAs[*peer.Tell](answer.Body); ok && tell.Proof.Checkpoint != nil {
				tell.Proof.Checkpoint = nil
				answer.Body, hostile = peer.Encode(tell), from
			}
		}
		return true
	}
	for i, n := range w.nodes[:realSeats] {
		v, _ := chain.NewVerifier(w.Network, kv.NewMemory())
		id := w.call(n, call.Prove{Address: w.nodes[len(w.nodes)-1].Address, Known: v.Known(address.Prefix{}), Checkpoint: true})
		w.run(8 * time.Second)
		proved, ok := w.events[id][0].(call.Proved)
		if _, err := v.Add(w.now, &proved.Proof); !ok || err != nil || hostile == nil {
			t.Fatalf("member %d: answered %v, with the verdict %v; a relay has cheated: %v", i, ok, err, hostile != nil)
		}
	}
}
