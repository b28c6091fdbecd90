package record

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
)

// Each client of a crowd has no state, so it needs the anchors' word on its clock, and a rank for each of its streams.
func TestCrowdsOfNewClientsAreServedWhileNodesAndAnchorsFail(t *testing.T) {
	var anchors []*peer
	recordWith(t, func(r *recorder) ([]role, []role) {
		anchors = r.appointAnchors(3)
		return []role{{"steady0", "0", r.steadySender}, {"steady1", "1", r.steadySender}}, []role{
			{"library-reader", "1", r.libraryReader}, {"draining-reader", "0", r.drainingReader}, {"absent0", "0", r.absentReader}, {"absent1", "1", r.absentReader},
		}
	}, func(r *recorder) {
		r.fault("150 new clients open 600 streams, and a third of each section is killed meanwhile", func() {
			thirds := slices.DeleteFunc(slices.Concat(r.third(0), r.third(1)), func(p *peer) bool { return slices.Contains(anchors, p) })
			served := r.crowd("burst", 150, true)
			time.Sleep(time.Second)
			r.kill(thirds...)
			time.Sleep(10 * time.Second)
			r.start(thirds...)
			served()
		})
		r.fault("100 new clients start while the first of four anchors is dead", func() {
			r.kill(anchors[0])
			r.crowd("dead", 100, true)()
			r.start(anchors[0])
		})
		r.fault("100 new clients start while another is paused", func() {
			r.signal(syscall.SIGSTOP, anchors[1])
			r.crowd("paused", 100, true)()
			r.signal(syscall.SIGCONT, anchors[1])
		})
		r.fault("100 new clients start while all four are dead for 15 s, which excuses only them", func() {
			r.kill(anchors...)
			served := r.crowd("waiting", 100, false)
			time.Sleep(15 * time.Second)
			r.start(anchors...)
			healed := time.Now()
			if served(); time.Since(healed) > deadline {
				r.wrong("waiting", "P4: the last receipt came %v after the anchors were started", time.Since(healed))
			}
		})
	})
}

// appointAnchors revises the network file, so that some more members are anchors, with further flags. It returns all anchors.
func (f *fleet) appointAnchors(count int, terms ...string) []*peer {
	anchors, draft := f.peers[:1+count], filepath.Join(f.dir, "revised.json")
	revise := []string{"network", "revise", "--network", f.networkFile(), "--file", draft}
	for _, p := range anchors[1:] {
		f.end(syscall.SIGINT, p)
		contact := f.succeed("network", "contact", "--anchor", "--dir", p.dir, "--endpoint", p.Endpoint, "--api-url", p.API)
		revise = append(revise, "--anchor", strings.TrimSpace(contact))
		f.start(p)
		f.mustBeReady(p)
	}
	f.succeed(append(revise, terms...)...)
	f.succeed("network", "sign", draft, "--key", filepath.Join(f.dir, "net", "offline.key"), "--yes")
	f.succeed("network", "publish", draft, "--node", anchors[0].API)
	for end, revised := time.Now().Add(patience), 0; revised < len(f.peers); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(end) {
			f.Fatalf("only %d nodes have the revision", revised)
		}
		revised = 0
		for _, s := range f.statuses(f.peers...) {
			if s.Revision.Number == 2 {
				revised++
			}
		}
	}
	f.check(os.WriteFile(f.networkFile(), must(os.ReadFile(node.Dir(anchors[0].dir).NetworkFile())), 0o600))
	f.network = must(node.ReadNetwork(f.networkFile()))
	return anchors
}

// crowd has new clients each send one message to every recipient, all at once. If it is timed, P4's 30 s begin now.
func (r *recorder) crowd(name string, count int, timed bool) (served func()) {
	var names []string
	for i := range count {
		names = append(names, r.name(fmt.Sprint(name, i), strconv.Itoa(i%2)))
	}
	began, transport := time.Now(), client.NewTransport()
	var since time.Time
	if timed {
		since = began
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	var clients sync.WaitGroup
	for _, from := range names {
		clients.Go(func() {
			c := must(client.Open(client.Config{Network: r.network, Secret: r.secret(from), Transport: transport}))
			defer c.Close()
			var messages sync.WaitGroup
			for i := range r.recipients {
				messages.Go(func() {
					l := r.next(from, i)
					r.log(event{Actor: name, What: posted, Message: l})
					sending, err := c.Send(ctx, r.id(l.To), []byte(payloadOf(l)))
					if err == nil {
						_, err = sending.Delivered(ctx)
					}
					if err != nil {
						r.wrong(name, "%v got no receipt: %v", l, err)
					} else {
						r.log(event{Actor: name, What: receipted, Message: l, Since: since})
					}
				})
			}
			messages.Wait()
		})
	}
	return func() {
		defer cancel()
		clients.Wait()
		r.say("  the crowd had its receipts after %.1f s", time.Since(began).Seconds())
	}
}
