package livetest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/client"
)

// keyUse is what a caller knows of a key, from its first post to its deletion. The key is its text.
type keyUse struct {
	text string
	// saved says that a 202 was given since the gateway was last restored.
	saved, delivered bool
	restored         bool // the gateway was restored after its first post, which alone excuses an unknown outcome
}

// A caller posts, polls and deletes a few keys, while the gateway is killed, cut off, and put back to any of its backups or to nothing.
// Deleted keys are posted again too. No key makes two messages, and each that is delivered or saved makes one.
func gatewayKeepsItsWord(l *live) { gatewayHistory(l, 1, 120) }

func gatewayHistory(l *live, seed uint64, steps int) {
	random, secret, g := rand.New(rand.NewPCG(seed, 0)), secretIn("11"), l.fickleGateway()
	bob, state := client.IdentityOf(secret), l.stateOf("me", "gateway")
	backups, current := []string{l.TempDir()}, map[string]*keyUse{}
	var uses []*keyUse
	var history, deleted []string
	fail := func(format string, args ...any) {
		l.Fatalf("%s\n%s", fmt.Sprintf(format, args...), strings.Join(history, "\n"))
	}
	// call takes down an answer. A gateway that is cut off may keep its caller waiting, so it is then let through.
	call := func(method, slot string, wait int) int {
		use := current[slot]
		key, text := use.text, ""
		path := fmt.Sprintf("/v1/messages/%s?wait=%d", key, wait)
		switch method {
		case http.MethodPost:
			path, text = fmt.Sprintf("/v1/messages?to=%v&wait=%d", bob, wait), use.text
		case http.MethodDelete:
			path = "/v1/messages/" + key
		}
		through := time.AfterFunc(300*time.Millisecond, func() { g.cutOff.Store(false) })
		status, _ := g.ask(method, path, key, text)
		through.Stop()
		history = append(history, fmt.Sprint(method, " ", key, " ", text, ": ", status))
		switch {
		case status == http.StatusOK:
			use.delivered = true
		case status == http.StatusAccepted:
			use.saved = use.saved || method == http.MethodPost
		case status == http.StatusGone:
			if use.saved = false; use.delivered || !use.restored {
				fail("%s is unknown", key)
			}
		case status == http.StatusNotFound && (use.delivered || use.saved), status == 0, status > http.StatusGone,
			status == http.StatusBadRequest:
			fail("%s is lost or refused", key)
		}
		return status
	}
	for range steps {
		key, offline := fmt.Sprint(random.IntN(4)), random.IntN(2) == 0
		use := current[key]
		switch step := random.IntN(12); {
		case step < 6:
			if use == nil {
				use = &keyUse{text: fmt.Sprint(key, "-", len(uses))}
				current[key], uses = use, append(uses, use)
			}
			call(http.MethodPost, key, 0)
		case step < 9 && use != nil:
			for call(http.MethodGet, key, 30) == http.StatusAccepted {
			}
			if call(http.MethodDelete, key, 0) == http.StatusNoContent {
				delete(current, key)
				deleted = append(deleted, use.text)
			}
		case step < 9 && len(deleted) > 0:
			text := deleted[random.IntN(len(deleted))]
			g.cutOff.Store(false)
			status, _ := g.ask(http.MethodPost, fmt.Sprintf("/v1/messages?to=%v&wait=0", bob), text, text)
			history = append(history, fmt.Sprint("POST of the deleted ", text, ": ", status))
		case step == 9 || step == 10:
			history = append(history, fmt.Sprint("backup ", len(backups), ", offline: ", offline))
			g.restart(offline, func() {
				backups = append(backups, l.TempDir())
				l.check(os.CopyFS(backups[len(backups)-1], os.DirFS(state)))
			})
		case step == 11:
			at := max(len(backups)-1-random.IntN(4), 0)
			history = append(history, fmt.Sprint("restore ", at, ", offline: ", offline))
			g.restart(offline, func() {
				l.check(os.RemoveAll(state))
				l.check(os.CopyFS(state, os.DirFS(backups[at])))
			})
			for _, use := range current {
				use.saved, use.restored = false, true
			}
		}
	}
	for key := range current {
		for call(http.MethodGet, key, 30) == http.StatusAccepted {
		}
	}
	g.cutOff.Store(false)
	g.answers(http.StatusOK, http.MethodPost, "last", bob)
	read, least, most := l.drain(secret), map[string]int{}, map[string]int{}
	for _, use := range uses {
		if most[use.text]++; use.delivered || use.saved {
			least[use.text]++
		}
	}
	for text := range most {
		if count := len(slices.DeleteFunc(slices.Clone(read), func(other string) bool { return other != text })); count < least[text] || count > most[text] {
			fail("%s came %d times, want %d to %d", text, count, least[text], most[text])
		}
	}
	l.Logf("%d uses made %d messages", len(uses), len(read)-1)
}
