package precopy_test

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/precopy"
	"github.com/lanternet/lanternet/quorum"
)

// member is the first of seven. The second leads.
type member struct {
	*deliverytest.Node
	precopy *precopy.Precopy
	root    quorum.Hash // of its own state
}

func newMember(t *testing.T) *member {
	section, _ := deliverytest.Sections(t, 7)
	n := section[0]
	root, err := n.Repair.States.Commit(n.Atlas.Own().Prefix)
	if err != nil {
		t.Fatal(err)
	}
	m := &member{n, precopy.New(n.Env, n.Repair, n.Book, n.Atlas.Own()), root}
	m.precopy.Leader = section[1].Env.Self
	return m
}

func (m *member) hear(level peer.Level, seats ...int) {
	for _, seat := range seats {
		m.precopy.Level(m.Atlas.Own().Roster[seat], &level)
	}
	m.precopy.Flush(0)
}

// wait lets so many timeouts pass, while some members repeat a Level.
func (m *member) wait(timeouts int, level peer.Level, seats ...int) {
	for range 4 * timeouts {
		m.Run(m.Env.Timeout() / 4)
		m.hear(level, seats...)
	}
}

// start has the leader ask for a handover, with a snapshot that equals the member's state.
func (m *member) start() {
	m.precopy.Start()
	m.precopy.Snapshot(m.root, nil)
	m.precopy.Flush(0)
}

func TestOverAThirdStartAMemberAndAQuorumThrottlesIt(t *testing.T) {
	m := newMember(t)
	for others := 1; others <= 4; others++ {
		m.hear(peer.Level{}, others)
		started, throttled := m.precopy.Started(), m.Book.Throttle.Imposed()
		if started != (others >= 3) || throttled != (others >= 4) {
			t.Errorf("after %d others, started is %v and throttled is %v", others, started, throttled)
		}
	}
}

func TestALeaderAloneCannotKeepAMemberThrottled(t *testing.T) {
	m := newMember(t)
	m.start()
	atFirst := m.Book.Throttle.Imposed()
	m.wait(5, peer.Level{})
	if !atFirst || m.Book.Throttle.Imposed() {
		t.Errorf("throttled is %v at first, and %v later", atFirst, m.Book.Throttle.Imposed())
	}
}

func TestAMemberAsksToCloseOnceAllAreNearTheSnapshot(t *testing.T) {
	m := newMember(t)
	m.start()
	near := peer.Level{Stage: peer.Near, Root: m.root}
	m.hear(peer.Level{}, 6)
	m.hear(near, 1, 2, 3, 4, 5)
	if !m.precopy.Holding() {
		t.Error("the member does not wait for one that is still comparing")
	}
	m.hear(near, 6)
	if m.precopy.Holding() || m.precopy.Copying() {
		t.Errorf("with all near, holding is %v and copying is %v", m.precopy.Holding(), m.precopy.Copying())
	}
}

func TestMembersThatOnlyClaimToCopyCannotHoldUpAHandover(t *testing.T) {
	m := newMember(t)
	m.start()
	lie := peer.Level{Stage: peer.Copying, Root: quorum.Hash{1}}
	m.wait(1, lie, 1, 2, 3, 4, 5, 6)
	if !m.precopy.Copying() || !m.precopy.Holding() {
		t.Fatal("the member does not copy from those that differ")
	}
	m.wait(8, lie, 1, 2, 3, 4, 5, 6)
	if m.precopy.Holding() {
		t.Error("the member still waits, though no mail has come")
	}
}

func (m *member) heat() { m.Book.Intake.Add(m.Env.Now, 1, 4*allowance.Window) }

func TestTheLeaderOfAHotSectionDrainsItOnceAllHaveTheFirstSnapshot(t *testing.T) {
	m := newMember(t)
	m.precopy.Leader = m.Env.Self
	m.heat()
	m.hear(peer.Level{}, 1, 2, 3, 4, 5)
	if m.Book.Draining || m.Book.Throttle.Imposed() {
		t.Fatal("mail is held up while a member is still copying")
	}
	if m.hear(peer.Level{}, 6); !m.Book.Draining || m.Book.Throttle.Imposed() {
		t.Fatalf("draining is %v, and throttled is %v", m.Book.Draining, m.Book.Throttle.Imposed())
	}
	if m.wait(1, peer.Level{}); !m.Book.Throttle.Imposed() {
		t.Error("the throttle does not follow")
	}
}

func TestOnlyTheLeaderDrainsAMemberAndOnlyOnceForATimeout(t *testing.T) {
	m := newMember(t)
	if m.hear(peer.Level{Drain: true}, 2); m.Book.Draining {
		t.Fatal("any member can stop mail")
	}
	if m.hear(peer.Level{Drain: true}, 1); !m.Book.Draining {
		t.Fatal("the leader is not heeded")
	}
	if m.wait(1, peer.Level{Drain: true}, 1); m.Book.Draining {
		t.Error("the leader keeps mail stopped")
	}
}
