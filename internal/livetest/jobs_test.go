package livetest

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/gateway"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const jobCount, jobGroups = 120, 12

// Job n is in the group n modulo jobGroups.
func isBadJob(n int) bool { return n%25 == 7 }

// jobPool is workers that note each group's jobs in the order of their first lending.
type jobPool struct {
	mu       sync.Mutex
	mended   bool // no job is bad any more
	order    [jobGroups][]int
	finished map[int]bool
}

func (p *jobPool) work(ctx context.Context, g *gatewayProcess) {
	for ctx.Err() == nil {
		var leases []struct {
			Lease  string
			Letter gateway.Event
		}
		g.tryCall(ctx, "POST", "/v1/leases?for=2", nil, &leases)
		for _, l := range leases {
			n, _ := strconv.Atoi(l.Letter.Text)
			p.mu.Lock()
			fails := isBadJob(n) && !p.mended
			if had := &p.order[n%jobGroups]; !slices.Contains(*had, n) {
				*had = append(*had, n)
			}
			p.mu.Unlock()
			time.Sleep(50 * time.Millisecond)
			if fails {
				g.tryCall(g.ctx, "PUT", "/v1/leases/"+l.Lease+"?for=0&delay=0&reason=bad", nil, nil)
				continue
			}
			g.tryCall(g.ctx, "DELETE", "/v1/leases/"+l.Lease, nil, nil)
			p.mu.Lock()
			p.finished[n] = true
			p.mu.Unlock()
		}
	}
}

// awaitEmpty returns once an identity's mailbox is empty.
func (l *live) awaitEmpty(c *client.Client, meanwhile func()) {
	for ; ; meanwhile() {
		box, err := c.Mailbox(l.ctx)
		if l.check(err); len(box.Unread) == 0 {
			return
		}
	}
}

func (l *live) confirmed(sender *client.Client) map[quorum.Hash]bool {
	ids := map[quorum.Hash]bool{}
	for letter, err := range sender.Drain(l.ctx) {
		l.check(err)
		ids[letter.Confirmation.Letter] = true
	}
	return ids
}

func TestAWorkQueue(t *testing.T) {
	t.Parallel()
	shared := fourNodesUnderLimit(t, 4096)
	for name, test := range map[string]func(*live){
		"AtAGatewayThatIsKilled": killedQueue, "ByCommands": queueByCommands, "WhoseCommandsMisbehave": queueOfOddCommands,
	} {
		t.Run(name, func(t *testing.T) {
			test(&live{T: t, bin: shared.bin, ctx: shared.ctx, dir: t.TempDir(), net: shared.net})
		})
	}
}

func killedQueue(l *live) {
	secret, alice := l.name("bob", "0"), l.open(client.Config{})
	onlooker := l.open(client.Config{Secret: secret, Reader: client.Onlooker})
	var sendings []*client.Sending
	for n := range jobCount {
		e := mail.Envelope{Group: fmt.Sprint(n % jobGroups), Confirm: true}
		sending, err := alice.Post(l.ctx, client.IdentityOf(secret), e, strings.NewReader(fmt.Sprint(n)))
		l.check(err)
		sendings = append(sendings, sending)
	}
	var ids, bad []quorum.Hash
	for n, sending := range sendings {
		delivery, err := sending.Delivered(l.ctx)
		if l.check(err); isBadJob(n) {
			bad = append(bad, delivery.ID())
		}
		ids = append(ids, delivery.ID())
	}
	g, pool := l.gateway("bob", "--leases", "--confirm-all"), &jobPool{finished: map[int]bool{}}
	working, stop := context.WithCancel(l.ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	for range 8 {
		workers.Go(func() { pool.work(working, g) })
	}
	kills := 0
	l.awaitEmpty(onlooker, func() {
		time.Sleep(rand.N(600 * time.Millisecond))
		if kills++; kills < 9 { // so that no good job can use up its attempts
			g.kill()
			g.start()
		}
	})
	pool.mu.Lock()
	for group, order := range pool.order {
		if len(order) != jobCount/jobGroups || !slices.IsSorted(order) {
			l.Errorf("group %d was lent as %v", group, order)
		}
	}
	pool.mended = true
	pool.mu.Unlock()
	for n, id := range ids {
		if !isBadJob(n) {
			_, err := alice.AwaitConfirmation(l.ctx, client.IdentityOf(secret), id)
			l.check(err)
		}
	}
	if confirmed := l.confirmed(alice); len(confirmed) != jobCount-len(bad) {
		l.Errorf("%d jobs are confirmed", len(confirmed))
	}

	devices, err := onlooker.Devices(l.ctx)
	l.check(err)
	g.kill()
	states, _ := filepath.Glob(filepath.Join(l.dir, "*", "*", "bob", "gateway-*"))
	if len(states) != 1 {
		l.Fatalf("the gateway's state is at %v", states)
	}
	l.check(os.RemoveAll(states[0]))
	l.lanternet(0, "", "devices", "bob", "--remove", devices[0].Key.String())
	g.start()
	var dead []gateway.Event
	if status := g.tryCall(l.ctx, "GET", "/v1/dead", nil, &dead); status != http.StatusOK || len(dead) != len(bad) {
		l.Fatalf("the dead list gives %d: %+v", status, dead)
	}
	for _, job := range dead {
		if !slices.Contains(bad, job.ID) || job.From != alice.Identity() || job.Dead.Attempts != 10 {
			l.Errorf("the dead list has %+v, %+v", job, job.Dead)
		}
	}
	for _, c := range []struct {
		method, path string
		status       int
	}{
		{"GET", "/" + bad[1].String(), 200}, {"DELETE", "/" + bad[1].String(), 204}, {"GET", "/" + bad[1].String(), 404},
		{"POST", "/" + bad[1].String() + "/retry", 404}, {"POST", "/17/retry", 400},
		{"POST", "/" + bad[2].String() + "/retry", 204}, {"POST", "/retry", 200}, {"DELETE", "", 204},
	} {
		if status := g.tryCall(l.ctx, c.method, "/v1/dead"+c.path, nil, nil); status != c.status {
			l.Errorf("%s %s gives %d", c.method, c.path, status)
		}
	}
	box, err := onlooker.Mailbox(l.ctx)
	if l.check(err); len(box.Unread) != 1 || box.Unread[0].Messages != uint64(len(bad)-1) {
		l.Errorf("after the retries the mailbox has %+v", box)
	}
}

func queueByCommands(l *live) {
	l.name("carol", "0")
	file := filepath.Join(l.dir, "photo")
	l.check(os.WriteFile(file, bytes.Repeat([]byte("bad\n"), 50_000), 0o600))
	l.lanternet(0, "1\n2\n3\n", "send", "carol", "--lines", "--independent")
	l.lanternet(0, "", "send", "carol", "--file", file, "--group", "photos")
	l.lanternet(0, "", "send", "carol", "--group", "photos", "--deadline", "1ms", "late")
	const job = `read -r n; case $n$LANTERNET_JOB_ATTEMPT in 21|bad?) exit 1;; 31) exit 65;; esac; echo "$n/$LANTERNET_JOB_ATTEMPT"`
	done, _ := l.lanternet(0, "", "work", "carol", "--drain", "--workers", "4", "--attempts", "3", "--", "sh", "-c", job)
	if done != "1/1\n2/2\n" {
		l.Errorf("the workers have done %q", done)
	}
	dead, _ := l.lanternet(0, "", "dead", "carol")
	l.contains(dead, "after 1 attempt: exit status 65", "after 3 attempts: exit status 1", "its deadline has passed",
		`me (group "photos"): a file "photo"`)
	lines := strings.Split(dead, "\n")
	photo := lines[slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, "3 attempts") })][:64]
	if content, _ := l.lanternet(0, "", "dead", "carol", "--content", photo); content != strings.Repeat("bad\n", 50_000) {
		l.Errorf("the dead file has %d bytes", len(content))
	}
	l.lanternet(0, "", "dead", "carol", "--retry", photo)
	l.lanternet(2, "", "dead", "carol", "--remove", photo)
	done, _ = l.lanternet(0, "", "work", "carol", "--drain", "--", "sh", "-c", `echo $LANTERNET_JOB_ID $(wc -c)`)
	if done != photo+" 200000\n" {
		l.Errorf("after the retry the workers have done %q", done)
	}
	l.lanternet(0, "", "dead", "carol", "--empty")
	if dead, _ = l.lanternet(0, "", "dead", "carol"); dead != "" {
		l.Errorf("the empty list has %q", dead)
	}
}

func queueOfOddCommands(l *live) {
	l.name("dave", "0")
	l.lanternet(2, "", "send", "dave", "--group", "", "x")
	l.lanternet(0, "", "send", "dave", "--group", "g", "x")
	l.check(os.WriteFile(filepath.Join(l.dir, "broken"), []byte("#!/no/such/interpreter\n"), 0o700))
	_, complaint := l.lanternet(1, "", "work", "dave", "--drain", "--attempts", "1", "--timeout", "1s", "--", "./broken")
	if strings.Contains(complaint, "salvage") {
		l.Errorf("the hint names a flag that the command lacks: %s", complaint)
	}

	const slow = `echo began >> log; until [ -e go ]; do sleep 0.05; done; echo ended >> log`
	killed, log := l.command("lanternet", "work", "dave", "--", "sh", "-c", slow), filepath.Join(l.dir, "log")
	l.check(killed.Start())
	release := func() { l.check(os.WriteFile(filepath.Join(l.dir, "go"), nil, 0o600)) }
	defer release()
	for _, err := os.Stat(log); err != nil && l.ctx.Err() == nil; _, err = os.Stat(log) {
		time.Sleep(10 * time.Millisecond)
	}
	_, _ = killed.Process.Kill(), killed.Wait()
	// This command leaves a child that has its output, until the job is known to be done.
	const again = `echo again $LANTERNET_JOB_ATTEMPT >> log; (while [ -e go ]; do sleep 0.05; done) &`
	next := l.command("lanternet", "work", "dave", "--drain", "--json", "--", "sh", "-c", again)
	notes, err := next.StderrPipe()
	l.check(errors.Join(err, next.Start()))
	l.hear(bufio.NewScanner(notes), "left running")
	release()
	l.check(next.Wait())
	if had, _ := os.ReadFile(log); string(had) != "began\nended\nagain 2\n" {
		l.Errorf("the commands have written %q", had)
	}
}
