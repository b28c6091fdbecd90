package workload

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// anchors is the least number of which one may be away.
	anchors = 3
	// rounding keeps 0.28 × 25 from being rounded as a little more or less than 7.
	rounding = 1e-9
)

// RoundTrips is a matrix of milliseconds between sites. If it is empty there is no delay.
type RoundTrips [][]float64

// Site returns where a node or an identity is. It follows from the key, which
// is random, so that nobody needs a table of all the others.
func (r RoundTrips) Site(key quorum.PublicKey) int {
	return int(binary.LittleEndian.Uint32(key[:])) % max(len(r), 1)
}

// OneWay returns half the round trip between the holders of two keys.
func (r RoundTrips) OneWay(from, to quorum.PublicKey) time.Duration {
	if len(r) == 0 {
		return 0
	}
	return time.Duration(r[r.Site(from)][r.Site(to)] / 2 * float64(time.Millisecond))
}

// Plan is a workload with its nodes and identities drawn.
type Plan struct {
	*Workload
	Params chain.Params
	// Seeded are the nodes at time 0, section by section, without their endpoints.
	Seeded                  []genesis.Node
	SenderIDs, RecipientIDs []Identity // by rank

	groups []genesis.Group
}

// Identity is a sender or a recipient.
type Identity struct {
	Seed    [32]byte // of its secret
	Key     quorum.PublicKey
	Address address.Address
	Stale   bool
	Reads   bool // during the run
}

// Plan draws the nodes and the identities.
func (w *Workload) Plan(params chain.Params) *Plan {
	p := &Plan{Workload: w, Params: params}
	p.SenderIDs, p.RecipientIDs = w.identities("sender", w.Senders.Count, 0), w.identities("recipient", w.Recipients.Count, 1)
	for _, i := range w.some("reading", w.Reading, len(p.RecipientIDs)) {
		p.RecipientIDs[i].Reads = true
	}
	addresses, tree := make([]address.Address, w.Nodes), LopsidedTree(w.Lopsided)
	for i := range addresses {
		addresses[i] = within(tree[i%len(tree)], w.Derive("address", i))
	}
	p.groups = genesis.Divide(params, addresses)
	for _, group := range p.groups {
		for _, i := range group.Nodes {
			p.Seeded = append(p.Seeded, genesis.Node{Secret: quorum.NewSecret(w.Derive("node", i)), Address: addresses[i], Anchor: i < anchors})
		}
	}
	for _, i := range w.some("stale node", w.History.Stale, w.Nodes) {
		p.Seeded[i].Stale = true
	}
	p.drawStaleSections()
	return p
}

// drawStaleSections makes all the nodes and identities of some sections stale.
func (p *Plan) drawStaleSections() {
	stale := make([]bool, len(p.groups))
	for _, i := range p.some("stale section", p.History.StaleSections, len(p.groups)) {
		stale[i] = true
	}
	staleAt := func(a address.Address) bool {
		return stale[sort.Search(len(p.groups), func(i int) bool {
			last := p.groups[i].Prefix.Last()
			return bytes.Compare(a[:], last[:]) <= 0
		})]
	}
	for i := range p.Seeded {
		n := &p.Seeded[i]
		n.StaleSection = staleAt(n.Address)
		n.Stale = n.Stale || n.StaleSection
	}
	for _, ids := range [][]Identity{p.SenderIDs, p.RecipientIDs} {
		for i := range ids {
			ids[i].Stale = ids[i].Stale || staleAt(ids[i].Address)
		}
	}
}

// identities draws keys until enough lie at one end of the tree, which is everywhere unless it is lopsided.
func (w *Workload) identities(role string, count, end int) []Identity {
	tree := LopsidedTree(w.Lopsided)
	ids := make([]Identity, 0, count)
	var table *keyTable
	if count >= manyKeys {
		table = newKeyTable()
	}
	for drawn := 0; len(ids) < count; drawn += count {
		// Only the new ones are sifted, and in place: there may be a million.
		kept := len(ids)
		ids = slices.Grow(ids, count)[:kept+count]
		batches := slices.Collect(slices.Chunk(ids[kept:], keyBatch))
		genesis.Each(len(batches), func(b int) {
			batch := batches[b]
			for i := range batch {
				batch[i] = Identity{Seed: w.Derive(role, drawn+b*keyBatch+i)}
			}
			table.fill(batch)
			for i := range batch {
				batch[i].Address = mail.AddressOf(batch[i].Key)
			}
		})
		elsewhere := func(id Identity) bool { return !tree[end*(len(tree)-1)].Contains(id.Address) }
		ids = ids[:min(count, kept+len(slices.DeleteFunc(ids[kept:], elsewhere)))]
	}
	for _, i := range w.some("stale "+role, w.History.Stale, count) {
		ids[i].Stale = true
	}
	return ids
}

// Derive returns random bytes that depend only on the seed, a purpose and a number.
func (w *Workload) Derive(purpose string, i int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "lanternet/lab/%d/%s/%d", w.Seed, purpose, i))
}

// Random returns a generator of its own for a purpose and a number.
func (w *Workload) Random(purpose string, i int) *rand.Rand {
	return rand.New(rand.NewChaCha8(w.Derive(purpose, i)))
}

// some draws a share of the numbers below n.
func (w *Workload) some(purpose string, share float64, n int) []int {
	return w.Random(purpose, 0).Perm(n)[:int(math.Round(share*float64(n)))]
}

// Message is one scheduled send.
type Message struct {
	Index             int
	At                time.Duration
	Sender, Recipient int // ranks, from 0
	Size              int
}

// Bytes returns a message's payload.
func (p *Plan) Bytes(m Message) []byte {
	payload := make([]byte, m.Size)
	_, _ = rand.NewChaCha8(p.Derive("payload", m.Index)).Read(payload) // it never fails
	return payload
}

// Messages yields every send in time order.
func (p *Plan) Messages() iter.Seq[Message] {
	senders, recipients := zipf(p.Senders), zipf(p.Recipients)
	sizes := weigh(len(p.Payload), func(i int) float64 { return p.Payload[i][1] })
	closest := p.pairs()
	return func(yield func(Message) bool) {
		random, index := p.Random("messages", 0), 0
		for at := range p.arrivals() {
			m := Message{Index: index, At: at.Duration(), Sender: senders.draw(random), Size: int(p.Payload[sizes.draw(random)][0])}
			if x := random.Float64(); x < p.Pairing.Near+p.Pairing.Far {
				m.Recipient = closest[m.Sender].far
				if x < p.Pairing.Near {
					m.Recipient = closest[m.Sender].near
				}
			} else {
				m.Recipient = recipients.draw(random)
			}
			if index++; !yield(m) {
				return
			}
		}
	}
}

// arrivals is a Poisson process whose rate changes at the edges of bursts.
func (w *Workload) arrivals() iter.Seq[Seconds] {
	return func(yield func(Seconds) bool) {
		random := w.Random("arrivals", 0)
		for from := Seconds(0); from < w.Duration; {
			rate, to := w.Rate, w.Duration
			for _, b := range w.Bursts {
				if from < b.At {
					to = min(to, b.At)
				} else if from < b.At+b.For {
					rate, to = rate*b.Times, min(to, b.At+b.For)
				}
			}
			for at := from + Seconds(random.ExpFloat64()/rate); at < to; at += Seconds(random.ExpFloat64() / rate) {
				if !yield(at) {
					return
				}
			}
			from = to
		}
	}
}

// pair is the recipients closest by XOR to a sender's address, and to its complement.
type pair struct{ near, far int }

// pairs goes by the first 64 bits of addresses, which tell billions apart.
func (p *Plan) pairs() []pair {
	type entry struct {
		bits uint64
		rank int
	}
	all := make([]entry, len(p.RecipientIDs))
	for rank, id := range p.RecipientIDs {
		all[rank] = entry{binary.BigEndian.Uint64(id.Address[:]), rank}
	}
	slices.SortFunc(all, func(a, b entry) int { return cmp.Compare(a.bits, b.bits) })
	closest := func(to uint64) int {
		left := all
		for bit := uint64(1) << 63; len(left) > 1 && bit > 0; bit >>= 1 {
			mid := sort.Search(len(left), func(i int) bool { return left[i].bits&bit != 0 })
			if mid == 0 || (mid < len(left) && to&bit != 0) {
				left = left[mid:]
			} else {
				left = left[:mid]
			}
		}
		return left[0].rank
	}
	pairs := make([]pair, len(p.SenderIDs))
	for rank, id := range p.SenderIDs {
		bits := binary.BigEndian.Uint64(id.Address[:])
		pairs[rank] = pair{closest(bits), closest(^bits)}
	}
	return pairs
}

// weights draws numbers in constant time, since every host draws every message of the plan.
type weights struct {
	totals []float64 // running
	starts []int32   // where to start looking, for equal slices of the whole
}

func weigh(n int, weight func(i int) float64) weights {
	w, total := weights{make([]float64, n), make([]int32, n)}, 0.0
	for i := range n {
		total += weight(i)
		w.totals[i] = total
	}
	for slice := 1; slice < n; slice++ {
		w.starts[slice] = w.first(w.starts[slice-1], total*float64(slice)/float64(n))
	}
	return w
}

func zipf(p Population) weights {
	return weigh(p.Count, func(i int) float64 { return math.Pow(float64(i+1), -p.Zipf) })
}

// first returns the first number, from one on, whose running total is above x.
func (w weights) first(from int32, x float64) int32 {
	for int(from) < len(w.totals)-1 && w.totals[from] <= x {
		from++
	}
	return from
}

func (w weights) draw(random *rand.Rand) int {
	x, n := random.Float64(), len(w.totals)
	return int(w.first(w.starts[int(x*float64(n))], x*w.totals[n-1]))
}
