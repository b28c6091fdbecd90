package ticket

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// This is a model of a network for a year, hour by hour. The attacker's tickets are real, from real accounts, and everyone is displaced
// by the real rule. Honest nodes' places are plain random numbers, and handovers take no time.

var seeds = flag.Int("seeds", 1, "how many seeds of the year to run")

const (
	honestNodes = 3600 // which make over 100 sections
	churn       = 0.02 // of them leave in each hour, and as many join
	addresses   = 16   // the attacker's
	evictions   = 60   // of honest members of its chosen section in each hour, six at a time
)

type section struct {
	prefix   address.Prefix
	parent   *section
	children [2]*section
	nodes    []chain.Node // the members, and then the reserves
}

type year struct {
	*authority
	random *rand.Rand
	root   *section
	target address.Address
	ips    []IP
	honest []chain.Node             // in no order
	index  map[quorum.PublicKey]int // in honest
	minted uint64
	// forever switches off the rule that a seat ends with its ticket.
	forever bool

	draws, fewest int     // the attacker's tickets; the least number of sections
	worst         float64 // the attacker's greatest share of its chosen section's seats
}

func hostile(node chain.Node) bool { return node.Key[31] == 1 }

func (y *year) newKey(hostile byte) (key quorum.PublicKey) {
	y.minted++
	binary.BigEndian.PutUint64(key[:], y.minted)
	key[31] = hostile
	return key
}

func (y *year) anywhere() (at address.Address) {
	binary.BigEndian.PutUint64(at[:], y.random.Uint64())
	return at
}

func (y *year) find(at address.Address) *section {
	s := y.root
	for s.children[0] != nil {
		s = s.children[chain.Side(at.Prefix(s.prefix.Len()+1))]
	}
	return s
}

func (s *section) count() int {
	if s.children[0] == nil {
		return 1
	}
	return s.children[0].count() + s.children[1].count()
}

// gather ends the sections under s, and returns their nodes. The larger side keeps its seats, and the other's must show their tickets.
func (y *year) gather(s *section, unlisted *[]chain.Node) []chain.Node {
	if s.children[0] == nil {
		return s.nodes
	}
	kept, heirs := y.gather(s.children[0], unlisted), y.gather(s.children[1], unlisted)
	if len(kept) < len(heirs) {
		kept, heirs = heirs, kept
	}
	for _, heir := range heirs {
		if y.Now.Before(heir.Expires) {
			kept = append(kept, heir)
		} else {
			*unlisted = append(*unlisted, heir)
		}
	}
	s.nodes, s.children = kept, [2]*section{}
	return kept
}

// settle merges or splits a section, and sees what the attacker then holds. Honest nodes that are no longer listed join with their next tickets.
func (y *year) settle(s *section, unlisted []chain.Node) {
	params := &y.Network.Params
	for len(s.nodes) < params.MinSeats && s.parent != nil {
		s = s.parent
		y.gather(s, &unlisted)
	}
	y.split(s)
	if s = y.find(y.target); y.draws > 0 {
		members, held := s.nodes[:min(len(s.nodes), params.MaxSeats)], 0
		for i := range members {
			if hostile(members[i]) {
				held++
			}
		}
		y.worst = max(y.worst, float64(held)/float64(len(members)))
	}
	for _, node := range unlisted {
		if !hostile(node) {
			y.volunteer(node.Key)
		}
	}
}

func (y *year) split(s *section) {
	need := y.Network.Params.SplitSeats
	if len(s.nodes) < 2*need {
		return
	}
	var halves [2][]chain.Node
	for _, node := range s.nodes {
		side := chain.Side(node.Address.Prefix(s.prefix.Len() + 1))
		halves[side] = append(halves[side], node)
	}
	if min(len(halves[0]), len(halves[1])) < need {
		return
	}
	for side, nodes := range halves {
		s.children[side] = &section{prefix: s.prefix.Child(side), parent: s, nodes: nodes}
		y.split(s.children[side])
	}
	s.nodes = nil
}

// remove takes some nodes off a section, and returns them.
func (s *section) remove(keys ...quorum.PublicKey) (removed []chain.Node) {
	for _, key := range keys {
		if i := slices.IndexFunc(s.nodes, func(node chain.Node) bool { return node.Key == key }); i >= 0 {
			removed, s.nodes = append(removed, s.nodes[i]), slices.Delete(s.nodes, i, i+1)
		}
	}
	return removed
}

func (y *year) join(t *Ticket, at address.Address) {
	s, node := y.find(at), chain.Node{Contact: chain.Contact{Key: t.Node}, Address: at, Expires: t.Expires}
	if y.forever {
		node.Expires = t.Expires.AddDate(10, 0, 0)
	}
	if i, known := y.index[node.Key]; known {
		y.honest[i] = node
	} else if !hostile(node) {
		y.index[node.Key], y.honest = len(y.honest), append(y.honest, node)
	}
	displaced := s.remove(Displaced(s.nodes, y.Network.Params.MinSeats, []*Ticket{t})...)
	s.nodes = append(s.nodes, node)
	y.settle(s, displaced)
}

func (y *year) volunteer(key quorum.PublicKey) {
	y.join(&Ticket{Claim: y.NewClaim(y.Network, y.Now, key, IP{}, 0)}, y.anywhere())
}

func (y *year) quit() {
	i, last := y.random.IntN(len(y.honest)), len(y.honest)-1
	node := y.honest[i]
	y.honest[i], y.index[y.honest[last].Key] = y.honest[last], i
	y.honest = y.honest[:last]
	delete(y.index, node.Key)
	s := y.find(node.Address)
	s.remove(node.Key)
	y.settle(s, nil)
}

// attack takes every ticket that any two honest anchors will sign with the hostile one. None of its nodes ever leaves.
func (y *year) attack(t *testing.T) {
	for _, ip := range y.ips {
		for try := range 3 * y.Slots {
			slot, first, second := try/3, 1+try%3, 1+(try+1)%3
			one, other, newKey := y.anchors[first].accounts[ip], y.anchors[second].accounts[ip], quorum.PublicKey{31: 1}
			if one.Wait(y.Limits, y.Now, slot, newKey)+other.Wait(y.Limits, y.Now, slot, newKey) > 0 {
				continue
			}
			held, _ := y.certify(y.NewClaim(y.Network, y.Now, y.newKey(1), ip, slot), 0, first, second)
			y.draw(&held, 0, first)
			place, err := held.Place(y.Network, y.Now)
			if err != nil {
				t.Fatal(err)
			}
			y.draws++
			y.join(&held, place.Fill(y.anywhere()))
		}
	}
}

// evict has the longest-serving honest members of the chosen section evicted. They come back with the tickets that they have.
func (y *year) evict() {
	s := y.find(y.target)
	var keys []quorum.PublicKey
	for _, node := range s.nodes {
		if !hostile(node) && len(keys) < 6 {
			keys = append(keys, node.Key)
		}
	}
	victims := s.remove(keys...)
	y.settle(s, nil)
	for _, node := range victims {
		if y.Now.Before(node.Expires) {
			y.join(&Ticket{Claim: Claim{Node: node.Key, Issued: node.Expires.Add(-y.Lifetime), Expires: node.Expires}}, node.Address)
		} else {
			y.volunteer(node.Key)
		}
	}
}

// run lets the network churn for a week, and then has it attacked for a year, or until the attacker holds a third of its chosen section.
func run(t *testing.T, seed int, forever, evicts bool) *year {
	y := &year{
		authority: newAuthority(byte(seed)), random: rand.New(rand.NewPCG(uint64(seed), 0)), root: new(section),
		index: map[quorum.PublicKey]int{}, forever: forever, fewest: honestNodes,
	}
	y.target = y.anywhere()
	for i := range byte(addresses) {
		y.ips = append(y.ips, IP{198, 51, 100, i})
	}
	for range honestNodes {
		y.volunteer(y.newKey(0))
	}
	hour := -7 * 24
	for ; hour < 365*24 && 3*y.worst < 1; hour++ {
		y.answer(time.Hour, y.ips...)
		for range int(churn * honestNodes) {
			y.quit()
			y.volunteer(y.newKey(0))
		}
		if hour < 0 {
			continue
		}
		y.attack(t)
		for i := 0; evicts && i < evictions/6; i++ {
			y.evict()
		}
		y.fewest = min(y.fewest, y.root.count())
	}
	t.Logf("%d days, at least %d sections, %d tickets, and at most %.0f%% of the chosen section", hour/24, y.fewest, y.draws, 100*y.worst)
	return y
}

func TestSixteenAddressesNeverHoldAThirdInAYear(t *testing.T) {
	for seed := range *seeds {
		for _, evicts := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed %d, evicting %v", seed, evicts), func(t *testing.T) {
				t.Parallel()
				if y := run(t, seed, false, evicts); 3*y.worst >= 1 || y.fewest < 100 || y.draws < 51*addresses*y.Slots {
					t.Error("it got a third, or the sections or its tickets were too few to show anything")
				}
			})
		}
	}
}

// The same model must be able to fail.
func TestTheyWouldIfSeatsOutlastedTickets(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if y := run(t, seed, true, false); 3*y.worst < 1 {
				t.Error("it did not")
			}
		})
	}
}
