package livetest

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// twoSurvivors kills five members of seven, and restarts the other two, which are too few to attest anything.
func twoSurvivors(l *live) {
	l.name("me", "00")
	bob := l.name("bob", "11")
	members := l.members(bob)
	for _, text := range []string{"1", "2", "3"} {
		l.lanternet(0, "", "send", "bob", text)
	}
	// Only five need have signed, so the last two wait until they hold it all.
	for _, survivor := range members[5:] {
		l.awaitHolding(survivor.API, bob, 3)
	}
	restart := l.stop(members[:5])
	l.stop(members[5:])()

	hooked := make(chan string, 3)
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var letter struct{ Text, Proof string }
		_ = json.NewDecoder(r.Body).Decode(&letter)
		hooked <- letter.Text + " by " + letter.Proof
	}))
	defer hook.Close()
	gateway := l.gateway("bob", "--salvage", "--webhook", hook.URL)

	want := []string{"1 by sender", "2 by sender", "3 by sender"}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		var texts []string
		var last error
		onlooker := l.open(client.Config{Secret: bob, Salvage: true, Reader: client.Onlooker})
		for letter, err := range onlooker.Drain(l.ctx) {
			if last = err; err == nil {
				texts = append(texts, string(letter.Payload)+" by "+letter.Proof.String())
			}
		}
		if !slices.Equal(texts, want) || !errors.Is(last, client.ErrIncomplete) {
			l.Errorf("a new client read %q, and then: %v", texts, last)
		}
	})
	identities := filepath.Join(l.dir, "lanternet", "identities")
	secret, err := node.ReadKey(filepath.Join(identities, "bob", "identity.key"))
	l.check(errors.Join(err, node.WriteKey(filepath.Join(identities, "laptop", "identity.key"), secret)))
	group.Go(func() { // as a device of its own, since two of one kind take turns
		unasked := l.command("lanternet", "recv", "laptop", "--drain", "--keep", "--device", "2/2")
		said, _ := unasked.CombinedOutput()
		if unasked.ProcessState.ExitCode() != exitUnreachable || strings.Contains(string(said), "salvaged:") || !strings.Contains(string(said), "--salvage") {
			l.Errorf("recv was not asked to salvage, and said: %s", said)
		}
	})
	out, errs := l.lanternet(exitUnreachable, "", "recv", "bob", "--drain", "--salvage")
	const mark = "me (salvaged: no section confirms it): "
	l.contains(out, mark+"1\n"+mark+"2\n"+mark+"3\n")
	l.contains(errs, "too few members")
	group.Wait()
	for _, letter := range want {
		select {
		case got := <-hooked:
			l.contains(got, letter)
		case <-l.ctx.Done():
			l.Fatalf("the webhook never got %q", letter)
		}
	}
	gateway.kill()

	restart()
	out, _ = l.lanternet(0, "", "recv", "bob", "--drain", "--json")
	if strings.Count(out, `"proof":"section"`) != 3 {
		l.Errorf("with the section back, the mail is:\n%s", out)
	}
}

// awaitHolding waits until a node holds so many messages for an identity.
func (l *live) awaitHolding(api string, holder *quorum.Secret, messages int) {
	for held := 0; held < messages; time.Sleep(100 * time.Millisecond) {
		l.check(l.ctx.Err())
		held = 0
		pass := mail.NewPass(l.net.Network, holder, mail.SalvageAt(l.net.Network, api), time.Now())
		for event := range l.remote(api).Read(l.ctx, call.Read{Pass: pass, Salvage: true}) {
			served, _ := event.(call.Mail)
			for _, run := range served.Runs {
				held += len(run.Messages)
			}
		}
	}
}
