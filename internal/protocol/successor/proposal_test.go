package successor

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/quorum"
)

// section has seven members, so a quorum is five, and room for two more. Nodes are numbered
// in the order of the census, and the even ones are in its first half.
type section struct {
	*chaintest.Builder
	key    chain.Trusted
	census *chain.Census
	nodes  []chain.Node
}

const members = 7

func newSection(prefix string, reserves int, pledge quorum.Hash) *section {
	params := chain.DefaultParams()
	params.MinSeats, params.SplitSeats, params.MaxSeats = 4, 5, 9
	s := &section{Builder: chaintest.New(chaintest.Config{Params: params})}
	p := chaintest.Prefix(prefix)
	for i := range members + reserves {
		s.nodes = append(s.nodes, s.NewNode(p.Child(i%2)))
	}
	s.census = &chain.Census{Members: s.nodes[:members], Reserves: s.nodes[members:]}
	key := &chain.Key{Prefix: p, Birth: s.Now, Roster: s.census.Roster(), Census: s.census.Hash(s.Network), Pledge: pledge}
	s.key = chain.Trusted{Key: key, Ref: key.Ref(s.Network)}
	return s
}

func upTo(n int) (list []int) {
	for i := range n {
		list = append(list, i)
	}
	return list
}

func (s *section) readies(like peer.Ready, nodes ...int) (list []peer.Ready) {
	for _, i := range nodes {
		like.Node = s.nodes[i].Key
		like.Signature = s.Network.Sign(s.Secret(like.Node), like.Digest(s.Network, s.key.Ref.ID))
		list = append(list, like)
	}
	return list
}

func (s *section) leaves(nodes ...int) (list []peer.Leave) {
	for _, i := range nodes {
		list = append(list, s.notice(i))
	}
	return list
}

func (s *section) notice(node int) peer.Leave {
	leave := peer.Leave{Node: s.nodes[node].Key}
	leave.Signature = s.Network.Sign(s.Secret(leave.Node), leave.Digest(s.Network, s.nodes[node].Address))
	return leave
}

// welcome returns the word of some nodes that a ticket is good.
func (s *section) welcome(join peer.Join, nodes ...int) []peer.Ready {
	return s.readies(peer.Ready{Recent: []quorum.Hash{join.Digest(s.Network)}}, nodes...)
}

// admit proposes newcomers on the word of just enough members.
func (s *section) admit(joins ...peer.Join) Proposal {
	return Proposal{Readies: slices.Concat(s.welcome(joins[0], 0, 1, 2), s.readies(peer.Ready{}, 3, 4)), Joins: joins}
}

// join signs a node's request for an address under a prefix.
func (s *section) join(node chain.Node, under address.Prefix) peer.Join {
	return s.signed(peer.Join{Contact: node.Contact, Address: under.Fill(node.Address)})
}

func (s *section) signed(join peer.Join) peer.Join {
	join.Signature = s.Network.Sign(s.Secret(join.Contact.Key), join.Digest(s.Network))
	return join
}

// numbers gives -1 for a newcomer.
func (s *section) numbers(nodes []chain.Node) (list []int) {
	for _, node := range nodes {
		list = append(list, slices.Index(s.nodes, node))
	}
	return list
}

func TestWhoSitsAfterAChange(t *testing.T) {
	s := newSection("0", 3, quorum.Hash{})
	ready := func(nodes ...int) []peer.Ready { return s.readies(peer.Ready{}, nodes...) }
	accuse := func(nodes ...int) []peer.Ready {
		return s.readies(peer.Ready{Silent: slices.Repeat([]quorum.PublicKey{s.nodes[6].Key}, 2)}, nodes...)
	}
	newcomer := s.join(s.NewNode(address.Prefix{}), s.key.Prefix)
	for name, c := range map[string]struct {
		proposal         Proposal
		seated, reserves []int
	}{
		"seats go in order":             {Proposal{Readies: ready(upTo(10)...)}, upTo(9), []int{9}},
		"nobody jumps the queue":        {Proposal{Readies: ready(0, 1, 2, 3, 4, 5, 6, 9)}, upTo(7), []int{7, 8, 9}},
		"the new roster needs a quorum": {Proposal{Readies: ready(0, 1, 2, 3, 4, 7)}, upTo(8), []int{8, 9}},
		"leavers do not count as ready": {Proposal{Readies: ready(0, 1, 2, 3, 4), Leaves: s.leaves(0)}, upTo(7), []int{7, 8, 9}},
		"a leaver's seat is filled":     {Proposal{Readies: ready(upTo(10)...), Leaves: s.leaves(2)}, []int{0, 1, 3, 4, 5, 6, 7, 8, 9}, nil},
		"a quorum evicts":               {Proposal{Readies: accuse(0, 1, 2, 3, 4)}, upTo(6), []int{7, 8, 9}},
		"one short of it does not":      {Proposal{Readies: slices.Concat(accuse(0, 1, 2, 3), ready(4))}, upTo(7), []int{7, 8, 9}},
		"nor with a reserve's help":     {Proposal{Readies: slices.Concat(accuse(0, 1, 2, 3, 9), ready(4))}, upTo(7), []int{7, 8, 9}},
		"a newcomer waits last":         {Proposal{Readies: slices.Concat(s.welcome(newcomer, 0, 1, 2), ready(upTo(10)[3:]...)), Joins: []peer.Join{newcomer}}, upTo(9), []int{9, -1}},
	} {
		c.proposal.Kind, c.proposal.Birth = chain.Change, s.Now
		if err := c.proposal.Authentic(s.Network, s.key, s.census); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		statement, censuses, err := c.proposal.Outcome(s.Network, s.key, s.census)
		if (err != nil) != (c.seated == nil) {
			t.Errorf("%s: the error is %v", name, err)
		}
		if err != nil {
			continue
		}
		if seated, reserves := s.numbers(censuses[0].Members), s.numbers(censuses[0].Reserves); !slices.Equal(seated, c.seated) || !slices.Equal(reserves, c.reserves) {
			t.Errorf("%s: %v sit and %v wait", name, seated, reserves)
		}
		if keys, _ := statement.Apply(s.Network, s.key.Key); !slices.Equal(keys[0].Roster, censuses[0].Roster()) {
			t.Errorf("%s: the key and its census disagree", name)
		}
	}
}

func TestFalseEvidenceIsRefused(t *testing.T) {
	s, later := newSection("0", 1, quorum.Hash{}), newSection("0", 2, quorum.Hash{})
	outsider := s.NewNode(s.key.Prefix)
	quorate := s.readies(peer.Ready{}, 1, 2, 3, 4, 5)
	with := func(readies ...peer.Ready) []peer.Ready { return slices.Concat(quorate, readies) }
	altered := s.readies(peer.Ready{}, 0)
	altered[0].Silent = []quorum.PublicKey{s.nodes[1].Key}
	forced := s.leaves(0)
	forced[0].Node = s.nodes[1].Key
	good := s.join(outsider, s.key.Prefix)
	rogue := good
	rogue.Signature = s.Network.Sign(s.Secret(s.nodes[0].Key), rogue.Digest(s.Network))
	absorb := func(heirs ...peer.Join) Proposal { return Proposal{Kind: chain.Absorb, Readies: quorate, Heirs: heirs} }
	heir := s.join(outsider, s.key.Prefix.Sibling())
	rogueHeir := heir
	rogueHeir.Signature = s.Network.Sign(s.Secret(s.nodes[0].Key), heir.Digest(s.Network))
	for _, p := range []Proposal{{Readies: quorate}, s.admit(good), absorb(heir)} {
		if err := p.Authentic(s.Network, s.key, s.census); err != nil {
			t.Fatal("a good proposal is refused:", err)
		}
	}
	for name, p := range map[string]Proposal{
		"too few requests":                  {Readies: s.readies(peer.Ready{}, 0, 1, 2, 3)},
		"a reserve's to make them up":       {Readies: s.readies(peer.Ready{}, 0, 1, 2, 3, members)},
		"an altered report":                 {Readies: with(altered...)},
		"a report twice":                    {Readies: with(s.readies(peer.Ready{}, 0, 0)...)},
		"a report for another key":          {Readies: with(later.readies(peer.Ready{}, 0)...)},
		"somebody else's notice":            {Readies: quorate, Leaves: forced},
		"an outsider's notice":              {Readies: quorate, Leaves: later.leaves(members + 1)},
		"a newcomer that too few vouch for": {Readies: slices.Concat(s.welcome(good, 0, 1, members), s.readies(peer.Ready{}, 2, 3, 4)), Joins: []peer.Join{good}},
		"a newcomer from elsewhere":         s.admit(s.join(outsider, s.key.Prefix.Sibling())),
		"a key without its proof":           s.admit(rogue),
		"a newcomer twice":                  s.admit(good, good),
		"a member as a newcomer":            s.admit(s.join(s.nodes[0], s.key.Prefix)),
		"an heir without its proof":         absorb(rogueHeir),
		"an heir twice":                     absorb(heir, heir),
		"an heir from this side":            absorb(good),
		"an heir without a merge":           {Kind: chain.Change, Readies: quorate, Heirs: []peer.Join{heir}},
	} {
		if p.Authentic(s.Network, s.key, s.census) == nil {
			t.Errorf("%s was taken", name)
		}
	}
}

func TestReportsMustBeAQuorumsOwn(t *testing.T) {
	s := newSection("0", 0, quorum.Hash{})
	reports := func(seats ...int) (list []Reported) {
		for _, seat := range seats {
			digest := peer.ReportDigest(s.Network, s.key.Ref.ID, quorum.Hash{1})
			list = append(list, Reported{seat, quorum.Hash{1}, s.Network.Sign(s.Secret(s.nodes[seat].Key), digest)})
		}
		return list
	}
	emptied, moved := reports(upTo(5)...), reports(upTo(5)...)
	emptied[2].State, moved[4].Seat = quorum.Hash{}, members
	for name, list := range map[string][]Reported{
		"good": reports(upTo(5)...), "too few": reports(upTo(4)...), "repeated": reports(0, 1, 2, 3, 3), "emptied": emptied, "from no seat": moved,
	} {
		if err := (&Proposal{Reports: list}).CheckReports(s.Network, s.key); (err == nil) != (name == "good") {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func TestARosterNeverFallsUnderItsFloor(t *testing.T) {
	for name, c := range map[string]struct {
		prefix         string
		dead, leaving  []int
		reserve, ready bool
		seated         []int
	}{
		"down to four":                {prefix: "0", leaving: upTo(3), seated: []int{3, 4, 5, 6}},
		"the last leaver waits":       {prefix: "0", leaving: []int{3, 2, 1, 0}, seated: []int{0, 4, 5, 6}},
		"the dead go first":           {prefix: "0", dead: []int{5, 6}, leaving: upTo(2), seated: []int{1, 2, 3, 4}},
		"the dead stay listed":        {prefix: "0", dead: upTo(5), seated: []int{3, 4, 5, 6}},
		"a reserve relieves a leaver": {prefix: "0", leaving: upTo(4), reserve: true, ready: true, seated: []int{4, 5, 6, 7}},
		"but not if it is not ready":  {prefix: "0", leaving: upTo(4), reserve: true, seated: []int{3, 4, 5, 6}},
		"the only section keeps four": {prefix: "*", leaving: upTo(7), seated: []int{3, 4, 5, 6}},
		"dead or alive":               {prefix: "*", dead: upTo(5), seated: []int{3, 4, 5, 6}},
	} {
		reserves, ready, report := 0, members, peer.Ready{}
		if c.reserve {
			reserves = 1
		}
		if c.ready {
			ready++
		}
		s := newSection(c.prefix, reserves, quorum.Hash{})
		for _, i := range c.dead {
			report.Silent = append(report.Silent, s.nodes[i].Key)
		}
		p := Proposal{Kind: chain.Change, Birth: s.Now, Readies: s.readies(report, upTo(ready)...), Leaves: s.leaves(c.leaving...)}
		_, censuses, err := p.Outcome(s.Network, s.key, s.census)
		if err != nil || !slices.Equal(s.numbers(censuses[0].Members), c.seated) {
			t.Errorf("%s: %v sit, and the error is %v", name, s.numbers(censuses[0].Members), err)
		}
	}
}

// One leader could otherwise put a link in the chain at which every client stops that does not know the register.
func TestALeaderCannotRebindAKeyToItsOwnRegister(t *testing.T) {
	s := newSection("0", 0, quorum.Hash{})
	for register, changes := range map[uint64]bool{0: false, 2: true} {
		p := Proposal{Kind: chain.Renew, Birth: s.Now, Rebind: &register, Readies: s.readies(peer.Ready{}, upTo(members)...)}
		if _, _, err := p.Outcome(s.Network, s.key, s.census); (err == nil) != changes {
			t.Errorf("from no register to %d, the error is %v", register, err)
		}
	}
}

func TestASplitNeedsBothHalvesLargeAndReady(t *testing.T) {
	for name, c := range map[string]struct {
		reserves, ready int
		pledge          quorum.Hash
		splits          bool
	}{
		"five and five":      {3, 10, quorum.Hash{}, true},
		"five and four":      {2, 9, quorum.Hash{}, false},
		"one half not ready": {3, 7, quorum.Hash{}, false},
		"committed to merge": {3, 10, quorum.Hash{1}, false},
	} {
		s := newSection("0", c.reserves, c.pledge)
		p := Proposal{Kind: chain.Split, Birth: s.Now, Readies: s.readies(peer.Ready{}, upTo(c.ready)...)}
		_, halves, err := p.Outcome(s.Network, s.key, s.census)
		if (err == nil) != c.splits {
			t.Errorf("%s: the error is %v", name, err)
		} else if c.splits && !slices.Equal(s.numbers(slices.Concat(halves[0].Members, halves[1].Members)), []int{0, 2, 4, 6, 8, 1, 3, 5, 7, 9}) {
			t.Errorf("%s: the halves are %v", name, halves)
		}
	}
}

func TestAbsorbingNeedsAnAcceptanceAndAQuorumThatHoldsWhatWasYielded(t *testing.T) {
	yield, older := quorum.Hash{7}, quorum.Hash{8}
	for name, c := range map[string]struct {
		accepted bool
		holds    quorum.Hash
		holders  []int
		merges   bool
	}{
		"a quorum":                {true, yield, []int{0, 1, 2, 3, 4, 7}, true},
		"reserves make it up":     {true, yield, []int{0, 1, 2, 3, 7}, false},
		"they hold an older root": {true, older, upTo(6), false},
		"it has only asked":       {false, yield, upTo(6), false},
	} {
		s := newSection("1", 2, quorum.Hash{1})
		s.key.Absorbs = c.accepted
		s.key.Ref = s.key.Key.Ref(s.Network)
		heir := peer.Join{Contact: s.NewNode(s.key.Prefix.Sibling()).Contact}
		p := Proposal{Kind: chain.Absorb, Birth: s.Now, Half: &chain.Half{Pledges: [2]quorum.Hash{{2}, {1}}, Yield: yield}, Heirs: []peer.Join{heir}}
		p.Readies = slices.Concat(s.readies(peer.Ready{Sibling: c.holds}, c.holders...), s.readies(peer.Ready{}, 6, 8))
		_, censuses, err := p.Outcome(s.Network, s.key, s.census)
		if (err == nil) != c.merges {
			t.Errorf("%s: the error is %v", name, err)
		} else if c.merges && !slices.Equal(s.numbers(censuses[0].Nodes()), append(upTo(9), -1)) {
			t.Errorf("%s: the sibling's node is not last among %v", name, s.numbers(censuses[0].Nodes()))
		}
	}
}

// The leader has the word of every member for whatever it shows them, so only the signature stands in its way.
func TestALeaderCannotRewriteANewcomersRequest(t *testing.T) {
	s := newSection("0", 0, quorum.Hash{})
	honest := s.join(s.NewNode(address.Prefix{}), s.key.Prefix)
	for name, rewrite := range map[string]func(*peer.Join){
		"endpoint": func(join *peer.Join) { join.Contact.Endpoint = "mallory:1" },
		"API":      func(join *peer.Join) { join.Contact.API = "http://mallory" },
		"place":    func(join *peer.Join) { join.Address[20]++ },
		"ticket":   func(join *peer.Join) { join.Ticket = new(ticket.Ticket) },
	} {
		join := honest
		rewrite(&join)
		p := Proposal{Kind: chain.Change, Birth: s.Now, Readies: s.welcome(join, upTo(members)...), Joins: []peer.Join{join}}
		if p.Authentic(s.Network, s.key, s.census) == nil {
			t.Errorf("the members take an honest key with the leader's choice of %s", name)
		}
	}
}

// The members vouch for the digest of the request at their door, so their word does not stretch to the node's others.
func TestALeaderCannotReplayAnotherRequestAsANewcomers(t *testing.T) {
	s := newSection("0", 0, quorum.Hash{})
	node := s.NewNode(address.Prefix{})
	honest := s.join(node, s.key.Prefix)
	node.Endpoint = "given-up:1"
	heirs := s.signed(peer.Join{Contact: node.Contact, Address: honest.Address, Pledge: quorum.Hash{1}})
	for name, join := range map[string]peer.Join{"the same ticket at an old endpoint": s.join(node, s.key.Prefix), "an heir's request": heirs} {
		p := Proposal{Readies: slices.Concat(s.welcome(join, 0, 1), s.welcome(honest, 2, 3, 4, 5, 6)), Joins: []peer.Join{join}}
		if p.Authentic(s.Network, s.key, s.census) == nil {
			t.Errorf("%s was taken on the word of two hostile members", name)
		}
	}
}

func TestANewcomerDisplacesANodeWhoseTicketHadExpired(t *testing.T) {
	for name, c := range map[string]struct {
		expired, leaving []int
		tickets          int
		listed           []int
	}{
		"nobody's has":                  {tickets: 1, listed: []int{0, 1, 2, 3, 4, 5, 6, -1}},
		"one for one, and oldest first": {expired: []int{2, 3, 5}, tickets: 2, listed: []int{0, 1, 4, 5, 6, -1, -1}},
		"a leaver does not count":       {expired: []int{2, 3}, leaving: []int{2}, tickets: 1, listed: []int{0, 1, 4, 5, 6, -1}},
		"never under the floor":         {expired: upTo(7), leaving: []int{6}, tickets: 3, listed: []int{2, 3, 4, 5, -1, -1, -1}},
		"nor without a newcomer":        {expired: upTo(7), listed: upTo(7)},
	} {
		s := newSection("*", 0, quorum.Hash{})
		for i := range s.nodes {
			if s.nodes[i].Expires = s.Now; !slices.Contains(c.expired, i) {
				s.nodes[i].Expires = s.Now.Add(time.Millisecond)
			}
		}
		// The link comes much later, which must make no difference.
		p := Proposal{Kind: chain.Change, Birth: s.Now.Add(time.Hour), Readies: s.readies(peer.Ready{}, upTo(members)...), Leaves: s.leaves(c.leaving...)}
		expires := s.Now.Add(24 * time.Hour)
		for range c.tickets {
			held := &ticket.Ticket{Claim: ticket.Claim{Issued: s.Now, Expires: expires}}
			p.Joins = append(p.Joins, peer.Join{Contact: s.NewNode(s.key.Prefix).Contact, Ticket: held})
		}
		_, censuses, err := p.Outcome(s.Network, s.key, s.census)
		if err != nil || !slices.Equal(s.numbers(censuses[0].Nodes()), c.listed) {
			t.Fatalf("%s: %v are listed, and the error is %v", name, s.numbers(censuses[0].Nodes()), err)
		}
		if slices.ContainsFunc(censuses[0].Reserves, func(node chain.Node) bool { return node.Expires != expires }) {
			t.Errorf("%s: the census does not say when the newcomers' tickets expire", name)
		}
	}
}
