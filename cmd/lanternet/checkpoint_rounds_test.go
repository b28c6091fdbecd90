package main

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
)

// standing is where a member is: its key, its stage, and the renewal that it has agreed on.
type standing struct {
	key     chain.Trusted
	stage   call.Stage
	renewal *chain.Ref
	steps   []chain.Step // that lead to the key
}

// signingRound is a section of four whose members only report, and the anchors' operators who sign for it.
type signingRound struct {
	*chaintest.Builder
	t      *testing.T
	dir    string
	census chain.Census

	mu      sync.Mutex
	members [4]standing
	revived standing       // where a checkpoint brings a member
	pages   [4]*order.Page // the latest that each has been posted, as the first three are the anchors
}

type signedMember struct {
	round *signingRound
	seat  int
}

func (m signedMember) Network() *chain.Network { return m.round.Network }

func (m signedMember) Call(_ context.Context, request call.Request) api.Call {
	r := m.round
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.members[m.seat]
	switch request := request.(type) {
	case call.Revive:
		r.members[m.seat] = r.revived
		return answered{call.Done{}}
	case call.Rescue:
		r.pages[m.seat] = request.Page
		return answered{call.Done{}}
	case call.Survey:
		var answer call.Surveyed
		if request.Page.Number == 0 {
			answer.Page = r.pages[m.seat]
		}
		return answered{answer}
	case call.History:
		return answered{call.Steps{Key: *s.key.Key, Steps: s.steps}}
	}
	return answered{call.Status{
		Node: r.census.Members[m.seat], Stage: s.stage, Key: *s.key.Key, Ref: s.key.Ref, Renewal: s.renewal,
		Census: r.census, Revision: *r.Network.Latest(),
	}}
}

type answered struct{ event call.Event }

func (a answered) Next() (call.Event, bool, error) { return a.event, true, nil }
func (answered) Tell(call.Request)                 {}

func newSigningRound(t *testing.T) *signingRound {
	r := &signingRound{t: t, dir: t.TempDir()}
	var servers []*httptest.Server
	var urls []string
	for range r.members {
		server := httptest.NewUnstartedServer(nil)
		servers, urls = append(servers, server), append(urls, "http://"+server.Listener.Addr().String())
	}
	params := chain.DefaultParams()
	params.Lifetime, params.Renewal, params.Grace, params.Skew = 8*time.Second, time.Second, time.Second, time.Second
	r.Builder = chaintest.New(chaintest.Config{Params: params, Anchors: urls[:3]})
	r.census = *r.Census(r.Genesis())
	r.census.Members = append([]chain.Node(nil), r.census.Members...)
	for seat, server := range servers {
		server.Config.Handler, server.Config.Protocols = api.Handler(signedMember{r, seat}), api.Protocols()
		r.census.Members[seat].API = urls[seat]
		server.Start()
		t.Cleanup(server.Close)
	}
	err := os.WriteFile(filepath.Join(r.dir, "network.json"), r.Network.File(), 0o600)
	for i, anchor := range r.Network.Latest().Signers() {
		if err == nil {
			err = node.WriteKey(filepath.Join(r.dir, fmt.Sprint(i)), r.Secret(anchor))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// place puts the last member in one standing and the others in another.
func (r *signingRound) place(most, last, revived standing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.members, r.revived = [4]standing{most, most, most, last}, revived
}

// sign has the operators from one number up to another run the command, and returns how the last run ended.
func (r *signingRound) sign(from, to int, flags ...string) (code int, output string) {
	for i := from; i < to; i++ {
		var out strings.Builder
		code = run(append([]string{
			"checkpoint", "--yes", "--network", filepath.Join(r.dir, "network.json"), "--node", r.census.Members[0].API,
			"--key", filepath.Join(r.dir, fmt.Sprint(i)), "--file", filepath.Join(r.dir, "checkpoint.json"),
		}, flags...), strings.NewReader(""), &out, &out)
		output = out.String()
	}
	return code, output
}

func TestCheckpointSucceedsOnlyIfItsKeyIsLive(t *testing.T) {
	for _, stage := range []call.Stage{call.Member, call.CatchingUp, call.Expired} {
		for _, what := range []string{"renewal", "present key"} {
			r := newSigningRound(t)
			first := r.Genesis()
			taken := standing{key: r.Renew(first), stage: stage}
			if waiting := (standing{key: first, stage: call.Expired, renewal: &taken.key.Ref}); what == "renewal" {
				r.place(waiting, waiting, taken)
			} else {
				r.place(taken, standing{key: first, stage: call.Expired}, taken)
			}
			want := 0
			if stage == call.Expired {
				want = exitUnhealthy
			}
			code, out := r.sign(0, r.Network.Latest().Threshold)
			if code != want || !strings.Contains(out, "taken by") || strings.Contains(out, "still stopped") != (want != 0) {
				t.Errorf("for a %s that leaves the members %s, it exits with %d:\n%s", what, stage, code, out)
			}
		}
	}
}

// TestScripts/checkpoint-wait has a renewal that expires instead.
func TestCheckpointThatWaitsOutlastsAChangeOfKey(t *testing.T) {
	r := newSigningRound(t)
	away := standing{key: r.Genesis(), stage: call.Expired}
	before := standing{key: r.Renew(away.key), stage: call.Member}
	after := standing{key: r.Renew(before.key), stage: call.Member}
	after.steps = []chain.Step{{Parent: *before.key.Key, Link: r.Links[1]}}
	var operators sync.WaitGroup
	sign := func(i int) {
		if code, out := r.sign(i, i+1, "--wait"); code != 0 {
			t.Errorf("operator %d's command exits with %d:\n%s", i, code, out)
		}
	}
	r.place(before, away, before)
	operators.Go(func() { sign(0) })
	for posted := false; !posted && !t.Failed(); time.Sleep(10 * time.Millisecond) {
		r.mu.Lock()
		posted = r.pages[0] != nil
		r.mu.Unlock()
	}
	r.place(after, away, after)
	sign(1)
	operators.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.members[3].stage != call.Member {
		t.Error("the member that was away has had no checkpoint")
	}
}

func TestCheckpointWithAFileSaysThatTheKeyHasChanged(t *testing.T) {
	r := newSigningRound(t)
	away := standing{key: r.Genesis(), stage: call.Expired}
	before := standing{key: r.Renew(away.key), stage: call.Member}
	after := standing{key: r.Renew(before.key), stage: call.Member}
	last := r.Network.Latest().Threshold - 1
	r.place(before, away, before)
	if code, out := r.sign(0, last); code != exitUnhealthy || strings.Contains(out, "sign again") {
		t.Fatalf("with a signature missing it exits with %d:\n%s", code, out)
	}
	r.place(after, away, after)
	code, out := r.sign(last, last+1)
	knownbug.Expect(t, "HG116", "must sign again", knownbug.If(code != 0, "%s", out))
	if code != exitUnhealthy || !strings.Contains(out, "must sign again") || !strings.Contains(out, "--wait") {
		t.Errorf("at another key it exits with %d:\n%s", code, out)
	}

	// The file still has the first signatures, in case the last operator had only named the wrong node.
	r.place(before, away, before)
	if code, out := r.sign(last, last+1); code != 0 {
		t.Errorf("back at the first key it exits with %d:\n%s", code, out)
	}
}
