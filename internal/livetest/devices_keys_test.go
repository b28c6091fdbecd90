package livetest

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// grant makes a device with a key of its own, as the guide does.
func (l *live) grant(identity, device string) {
	key, _ := l.lanternet(0, "", "keygen", device)
	grant, _ := l.lanternet(0, "", "devices", identity, "--grant", strings.TrimSpace(key), "--name", device)
	l.lanternet(0, "", "devices", device, "--join", grant)
}

func (l *live) revoke(identity, name string) {
	for _, device := range l.devices(identity) {
		if device.Name == name {
			l.lanternet(0, "", "devices", identity, "--remove", device.Key.String())
		}
	}
}

func aDeviceIsRevoked(l *live) {
	l.name("me", "00")
	firm := client.IdentityOf(l.name("firm", "11"))
	l.lanternet(0, "", "send", "firm", "before any device")
	l.grant("firm", "laptop")
	l.grant("firm", "desk")
	l.lanternet(0, "", "send", "firm", ", and after")
	l.drains(0, "before any device, and after", "laptop")
	l.drains(0, "", "laptop")
	if out, _ := l.lanternet(0, "", "keygen", "laptop"); strings.TrimSpace(out) != firm.String() {
		l.Fatalf("the laptop's address is %s", out)
	}

	receipt := filepath.Join(l.dir, "from-laptop.receipt")
	l.lanternet(0, "", "send", "me", "from the laptop", "--as", "laptop", "--receipt", receipt)
	out, _ := l.lanternet(0, "", "recv", "--drain", "--json")
	l.contains(out, firm.String())
	l.lanternet(2, "", "devices", "laptop", "--remove", l.devices("laptop")[0].Key.String())

	l.revoke("firm", "laptop")
	content := l.randomFile("large", 200_000)
	l.lanternet(0, "", "send", "firm", "--file", filepath.Join(l.dir, "large"))
	for _, refused := range [][]string{
		{"send", "me", "as the firm", "--as", "laptop"},
		{"send", "me", "again", "--as", "laptop"},
		{"recv", "laptop", "--drain"},
		{"recv", "laptop", "--drain", "--keep"},
		{"mailbox", "laptop", "--discard", "me"},
		{"mailbox", "laptop", "--block", "me"},
	} {
		cmd := l.command("lanternet", refused...)
		output, err := cmd.CombinedOutput()
		if err == nil || !bytes.Contains(output, []byte("has been removed")) {
			l.Fatalf("%v ends with %v: %s", refused, err, output)
		}
	}
	l.drains(0, "", "me")
	out, _ = l.lanternet(0, "", "verify", receipt)
	l.contains(out, firm.String())

	l.lanternet(0, "", "recv", "desk", "--count", "2")
	into := filepath.Join(l.dir, "files")
	l.lanternet(0, "", "recv", "desk", "--drain", "--into", into)
	names, _ := filepath.Glob(filepath.Join(into, "*large*"))
	if got, err := os.ReadFile(strings.Join(names, "")); err != nil || !bytes.Equal(got, content) {
		l.Fatalf("the file is %v: %v", names, err)
	}
	l.awaitNoMail("desk")

	l.lanternet(0, "", "send", "firm", "unwanted")
	l.lanternet(0, "", "mailbox", "desk", "--block", "me")
	l.lanternet(0, "", "mailbox", "desk", "--reset", "me")
	l.listed("desk", "no mail is waiting\n")
}

// The jobs that a device gives up stay the firm's, and go with no copy of the device.
func aRemovedDeviceKeepsItsDeadJobs(l *live) {
	const why = "has no dead list"
	l.name("me", "00")
	l.name("firm", "11")
	l.grant("firm", "worker")
	for _, job := range [][]string{{"a bad job", "a"}, {", its next", "a"}, {", a failing one", "b"}} {
		l.lanternet(0, "", "send", "firm", job[0], "--group", job[1])
	}
	l.lanternet(0, "", "send", "firm", "a good one", "--as", "worker")
	out, log := l.lanternet(1, "", "work", "worker", "--drain", "--delay", "0s", "--", "sh", "-c",
		`case $LANTERNET_JOB_GROUP in a) exit 65;; b) exit 1;; esac; cat`)
	if out != "a good one" {
		l.Fatalf("the worker has done %q", out)
	}
	for _, line := range []string{"is not given up", "a job is stuck", "attempt 10 at", "(stuck: 2)"} {
		l.contains(log, line)
	}
	for _, refused := range [][]string{
		{"dead", "worker"},
		{"dead", "worker", "--empty"},
		{"work", "worker", "--attempts", "3", "--", "true"},
		{"gateway", "worker", "--leases", "--attempts", "3", "--listen", "127.0.0.1:0"},
	} {
		_, complaint := l.lanternet(2, "", refused...)
		l.contains(complaint, why)
	}

	l.revoke("firm", "worker")
	for status, thief := range map[int][]string{
		2: {"dead", "worker"}, 4: {"work", "worker", "--drain", "--", "cat"},
	} {
		if out, _ := l.lanternet(status, "", thief...); out != "" {
			l.Fatalf("%v shows %q", thief, out)
		}
	}
	l.lanternet(4, "", "mailbox", "worker", "--discard", "me")
	secret, err := node.ReadKey(filepath.Join(l.dir, "lanternet", "identities", "worker", "identity.key"))
	l.check(err)
	// A thief need not use the commands.
	box, err := l.open(client.Config{Secret: mail.DeadListSecret(secret), Reader: client.Onlooker}).Mailbox(l.ctx)
	if len(box.Unread) > 0 || err != nil {
		l.Fatalf("the removed key has %+v: %v", box, err)
	}
	l.grant("firm", "heir")
	out, _ = l.lanternet(0, "", "recv", "heir", "--count", "3", "--bare")
	for _, job := range []string{"a bad job", "its next", "a failing one"} {
		l.contains(out, job)
	}
}

// A worker finishes the job of one of a partner's devices, and stops while that of another still fails.
func aJobOutlastsAnotherDevicesLaterOne(l *live) {
	l.name("shop", "00")
	l.name("firm", "11")
	l.grant("shop", "worker")
	l.grant("firm", "laptop")
	l.grant("firm", "desk")
	l.lanternet(0, "", "send", "shop", "failing", "--as", "laptop", "--group", "a")
	worker := l.command("lanternet", "work", "worker", "--workers", "2", "--", "sh", "-c",
		`echo $LANTERNET_JOB_GROUP; test $LANTERNET_JOB_GROUP != a || exit 65`)
	pipe, err := worker.StdoutPipe()
	l.check(errors.Join(err, worker.Start()))
	groups := bufio.NewScanner(pipe)
	groups.Scan()
	for _, text := range []string{"good", "next"} { // the second is lent once the first has been finished
		l.lanternet(0, "", "send", "shop", text, "--as", "desk", "--group", "b")
		for groups.Scan() && groups.Text() != "b" {
		}
	}
	l.check(worker.Process.Signal(os.Interrupt))
	_ = worker.Wait() // The mailbox shows what it has done.
	out, _ := l.lanternet(0, "", "recv", "worker", "--drain", "--bare")
	l.contains(out, "failing")
}

func aDevicesGatewayBuriesNothing(l *live) {
	firm := client.IdentityOf(l.name("firm", "11"))
	l.grant("firm", "server")
	sender := l.open(client.Config{})
	sending, err := sender.Post(l.ctx, firm, mail.Envelope{Confirm: true}, strings.NewReader("a bad job"))
	l.check(err)
	_, err = sending.Delivered(l.ctx)
	l.check(errors.Join(err, sender.Flush(l.ctx)))
	g := l.gateway("server", "--leases", "--confirm-all")
	var leases []struct{ Lease string }
	for len(leases) == 0 {
		l.check(json.Unmarshal(g.fetch(http.StatusOK, http.MethodPost, "/v1/leases", "", nil), &leases))
	}
	lease, job := "/v1/leases/"+leases[0].Lease, "/v1/dead/"+quorum.Hash{1}.String()
	for _, call := range [][2]string{
		{"POST", lease + "/dead"}, {"GET", "/v1/dead"}, {"DELETE", "/v1/dead"}, {"POST", "/v1/dead/retry"},
		{"GET", job}, {"DELETE", job}, {"POST", job + "/retry"},
	} {
		l.contains(string(g.fetch(http.StatusConflict, call[0], call[1], "", nil)), "has no dead list")
	}
	g.fetch(http.StatusNotFound, http.MethodDelete, lease, "", nil)
	g.kill()
	if confirmed := l.confirmed(sender); len(confirmed) > 0 {
		l.Fatalf("%v is confirmed", confirmed)
	}
	l.revoke("firm", "server")
	l.grant("firm", "heir")
	l.drains(0, "a bad job", "heir")
}

func aDevicesQueueBuriesNothing(l *live) {
	owner, key := l.open(client.Config{Secret: l.name("firm", "11")}), quorum.GenerateSecret()
	grant, err := client.DeviceKeysOf(owner).Grant(l.ctx, client.IdentityOf(key), "")
	l.check(err)
	device := l.open(client.Config{Secret: key, Grant: grant})
	if _, err := client.NewWorkQueue(device, client.WorkConfig{Attempts: 1}); !errors.Is(err, client.ErrNoDeadList) {
		l.Fatalf("a number of attempts gives %v", err)
	}
	sending, err := l.open(client.Config{}).Send(l.ctx, owner.Identity(), []byte("a bad job"))
	l.check(err)
	_, err = sending.Delivered(l.ctx)
	l.check(err)
	_, err = client.DeviceKeysOf(owner).Unlock(l.ctx)
	l.check(err)
	queue, err := client.NewWorkQueue(device, client.WorkConfig{})
	l.check(err)
	err = queue.Work(l.ctx, device.Drain(l.ctx), func(job *client.Job) error {
		if err := job.Bury(l.ctx, nil); !errors.Is(err, client.ErrNoDeadList) {
			l.Errorf("a burial gives %v", err)
		}
		return nil // as does a worker that takes the job for dead
	})
	if !errors.Is(err, client.ErrStuck) {
		l.Fatalf("the drain ends with %v", err)
	}
	l.check(device.Flush(l.ctx))
	again := l.open(client.Config{Secret: key, Grant: grant})
	for letter, err := range again.Drain(l.ctx) {
		l.check(err)
		l.contains(string(letter.Payload), "a bad job")
		return
	}
	l.Fatal("the job is gone")
}

// awaitNoMail allows for the round that follows the last device's acknowledgement.
func (l *live) awaitNoMail(name string) {
	for out := ""; out != "no mail is waiting\n"; {
		out, _ = l.lanternet(0, "", "mailbox", name)
	}
}

func aGatewayIsRevoked(l *live) {
	me := client.IdentityOf(l.name("me", "00"))
	l.name("firm", "11")
	l.grant("firm", "server")
	g := l.gateway("server")
	if answer := g.outcome("first", me, "from the server"); answer.State != "delivered" {
		l.Fatalf("the gateway answers %+v", answer)
	}
	l.drains(0, "from the server", "me")
	l.lanternet(0, "", "send", "firm", "for the server")
	if event := g.firstEvent(); event.From != me {
		l.Fatalf("the gateway has %+v", event)
	}
	l.revoke("firm", "server")
	if answer := g.outcome("second", me, "too late"); !strings.Contains(answer.Reason, "has been removed") {
		l.Fatalf("the removed gateway answers %+v", answer)
	}
	l.drains(0, "", "me")
	g.kill()
	g.start()
	g.fetch(http.StatusConflict, http.MethodGet, "/v1/mail", "", nil)

	// Its successor reads what it has left.
	l.grant("firm", "successor")
	l.drains(0, "for the server", "successor")
}

// A sender that stops after its receipt leaves a letter that only its next run, or the identity's key, unlocks.
func lockedMailWaitsForItsKey(l *live) {
	secret, key := l.name("firm", "11"), quorum.GenerateSecret()
	owner := l.open(client.Config{Secret: secret})
	keys, sender := client.DeviceKeysOf(owner), l.open(client.Config{})
	send := func(text string) {
		sending, err := sender.Send(l.ctx, owner.Identity(), []byte(text))
		l.check(err)
		_, err = sending.Delivered(l.ctx)
		l.check(err)
	}
	send("1")
	grant, err := keys.Grant(l.ctx, client.IdentityOf(key), "")
	l.check(err)
	send("2")

	device := l.open(client.Config{Secret: key, Grant: grant})
	drain := func() (texts string, failure error) {
		for letter, err := range device.Drain(l.ctx) {
			if failure = err; err == nil {
				texts += string(letter.Payload)
				l.check(device.Ack(letter))
			}
		}
		return texts, failure
	}
	texts, err := drain()
	if locked, ok := errors.AsType[*client.LockedError](err); !ok || texts != "" || locked.Streams[0].From() != quorum.PublicKey(sender.Identity()) {
		l.Fatalf("the drain gives %q, and ends with %v", texts, err)
	}
	count, err := keys.Unlock(l.ctx)
	l.check(err)
	if texts, err = drain(); texts != "12" || err != nil || count != 2 {
		l.Fatalf("after %d were unlocked, the drain gives %q and ends with %v", count, texts, err)
	}
	l.check(device.Flush(l.ctx))
	if missed, err := device.Missed(l.ctx); missed > 0 || err != nil {
		l.Fatalf("it has missed %d: %v", missed, err)
	}
	l.awaitNoMail("firm")

	// The acknowledgement of one device's letter covers another's.
	other := quorum.GenerateSecret()
	second, err := keys.Grant(l.ctx, client.IdentityOf(other), "")
	l.check(err)
	for i, c := range []*client.Client{device, l.open(client.Config{Secret: other, Grant: second})} {
		sending, err := c.Send(l.ctx, sender.Identity(), fmt.Append(nil, i))
		l.check(err)
		_, err = sending.Delivered(l.ctx)
		l.check(err)
	}
	var last client.Letter
	for letter, err := range sender.Drain(l.ctx) {
		l.check(err)
		last = letter
	}
	l.check(errors.Join(sender.Ack(last), sender.Flush(l.ctx)))
	if box, err := sender.Mailbox(l.ctx); len(box.Unread) > 0 || err != nil {
		l.Fatalf("%+v is left: %v", box, err)
	}
	l.check(owner.RemoveDevice(l.ctx, device.DeviceKey()))
	if _, err := drain(); !errors.Is(err, mail.ErrRemoved) {
		l.Fatalf("a removed device's drain ends with %v", err)
	}
}
