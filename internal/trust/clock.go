package trust

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/quorum"
)

// challengeWork is about twice what a challenge costs an anchor, who would slow a node that passed on too many, checkpoints
// and all. No answer can be shared. It is no more, since every new client makes one, and one host may start hundreds.
const challengeWork = 400 * time.Microsecond

// A node has so many challenges with the anchors at once, and so many of those for one host. An anchor charges it for them, and stops
// reading when it has had its share. Any more would only queue there, in front of all else, until every answer came too late.
const maxChallenges, hostChallenges = 32, 2

// challenging is the challenges that are with the anchors, or wait for room.
type challenging struct {
	asked int
	hosts map[quota.Host]*challenger
	turns []*challenger // those that have any waiting
}

// challenger is one host's part of that.
type challenger struct {
	host    quota.Host
	asked   int
	waiting []*challenge
}

type challenge struct {
	ask   *peer.AskAnchor
	reply func(*chain.Checkpoint)
	timer env.Timer
}

// passChallenge asks the anchors whether a client's clock is right, and gives the client their answer if there is one.
func (t *Trust) passChallenge(id call.ID, request call.Prove) {
	all, host := &t.challenging, t.env.Cause.Host
	t.env.Charge(host, challengeWork)
	if all.hosts[host] == nil {
		all.hosts[host] = &challenger{host: host}
	}
	from, c := all.hosts[host], &challenge{ask: &peer.AskAnchor{For: request.Challenge.Ref(t.env.Net), Challenge: request.Challenge}}
	c.reply = func(answer *chain.Checkpoint) {
		t.env.Reply(id, call.Proved{Answer: answer, Revisions: t.env.Net.RevisionsAfter(request.Revision)}, true)
		if from.asked == 0 && len(from.waiting) == 0 {
			delete(all.hosts, host)
		}
	}
	if from.waiting = append(from.waiting, c); len(from.waiting) == 1 {
		all.turns = append(all.turns, from)
	}
	t.env.Set(&c.timer, anchorTimeout, func() {
		if from.waiting = without(from.waiting, c); len(from.waiting) == 0 {
			all.turns = without(all.turns, from)
		}
		c.reply(nil)
	})
	t.passWaiting()
}

// passWaiting passes on the challenges that there is room for. The hosts take turns.
func (t *Trust) passWaiting() {
	for all := &t.challenging; all.asked < maxChallenges; {
		i := slices.IndexFunc(all.turns, func(from *challenger) bool { return from.asked < hostChallenges || from.host.Local() })
		if i < 0 {
			return
		}
		from := all.turns[i]
		c := from.waiting[0]
		if all.turns, from.waiting = slices.Delete(all.turns, i, i+1), from.waiting[1:]; len(from.waiting) > 0 {
			all.turns = append(all.turns, from)
		}
		t.env.Stop(&c.timer)
		all.asked, from.asked = all.asked+1, from.asked+1
		t.askAnchors(c.ask, func(answer *chain.Checkpoint) {
			all.asked, from.asked = all.asked-1, from.asked-1
			c.reply(answer)
			t.passWaiting()
		})
	}
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}

// answerChallenge signs if this anchor's clock agrees. It works out the reference itself, or it could be made to sign for any key.
func (t *Trust) answerChallenge(from quorum.PublicKey, c *chain.Challenge) {
	if t.env.Now.Sub(c.Time).Abs() <= t.env.Net.Params.Skew {
		t.signAsAnchor(from, c.Ref(t.env.Net))
	}
}
