package livetest

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/mail"
)

// sharedAs makes an identity under several names. Each has its own state, as on a machine of its own.
func (l *live) sharedAs(first string, others ...string) {
	l.name("me", "00")
	secret := l.name(first, "11")
	for _, name := range others {
		l.check(node.WriteKey(filepath.Join(l.identityDir(name), "identity.key"), secret))
	}
}

func (l *live) identityDir(name string) string {
	return filepath.Join(l.dir, "lanternet", "identities", name)
}

// drains checks that a drain ends with a code, having printed some payloads. It returns what else it said.
func (l *live) drains(code int, want string, args ...string) string {
	l.Helper()
	out, errs := l.lanternet(code, "", append([]string{"recv", "--drain", "--bare"}, args...)...)
	if out != want {
		l.Fatalf("%v read %q, want %q\n%s", args, out, want, errs)
	}
	return errs
}

// takeStep runs one of the commands that an error has named: the first adds a device, and the second replaces one.
func (l *live) takeStep(errs string, which int) {
	l.Helper()
	steps := regexp.MustCompile("`lanternet (devices [^`]*)`").FindAllStringSubmatch(errs, -1)
	if len(steps) <= which {
		l.Fatalf("it names no step:\n%s", errs)
	}
	l.lanternet(0, "", strings.Fields(steps[which][1])...)
}

func (l *live) devices(name string) []mail.ListedDevice {
	var result struct{ Devices []mail.ListedDevice }
	out, _ := l.lanternet(0, "", "devices", name, "--json")
	l.check(json.Unmarshal([]byte(out), &result))
	return result.Devices
}

func severalDevices(l *live) {
	l.sharedAs("phone", "laptop")
	l.lanternet(0, "", "send", "phone", "1")
	l.drains(0, "1", "laptop", "--keep") // which lists nobody
	l.drains(0, "1", "phone")
	l.lanternet(0, "", "send", "phone", "2")
	l.takeStep(l.drains(2, "", "laptop"), 0)
	l.drains(0, "2", "phone")
	l.listed("phone", "me: 1 message, 1 KiB\n")
	l.contains(l.drains(0, "2", "laptop"), "missed 1 message")
	l.listed("phone", "no mail is waiting\n")

	// A device that is lost holds mail up until it is removed.
	l.lanternet(0, "", "send", "phone", "3")
	l.drains(0, "3", "phone")
	for _, device := range l.devices("phone") {
		if device.Name != "recv" {
			l.lanternet(0, "", "devices", "phone", "--remove", device.Key.String())
			l.lanternet(2, "", "devices", "phone", "--remove", device.Key.String())
		}
	}
	l.drains(0, "", "phone")
	l.listed("phone", "no mail is waiting\n")
	l.drains(2, "", "laptop")

	// The phone loses its state.
	l.lanternet(0, "", "send", "phone", "4")
	l.check(os.RemoveAll(filepath.Join(l.identityDir("phone"), fmt.Sprintf("recv-%.8s", l.net.Network.ID))))
	l.takeStep(l.drains(2, "", "phone"), 1)
	l.drains(0, "4", "phone")
	l.listed("phone", "no mail is waiting\n")
	l.lanternet(2, "", "devices", "phone", "--add", "laptop")
}

func numberedDevices(l *live) {
	l.sharedAs("phone", "laptop", "stranger")
	read := func(want string, args ...string) {
		if l.Helper(); strings.Contains(l.drains(0, want, args...), "missed") {
			l.Fatalf("%v has missed mail", args)
		}
	}
	l.lanternet(0, "1\n2\n", "send", "phone", "--lines")
	read("12", "phone", "--device", "1/2")
	l.lanternet(0, "", "send", "phone", "3")
	read("3", "phone") // its flag is forgotten
	for _, number := range []string{"1/1", "1/2", "1/3", "3/3"} {
		l.drains(2, "", "stranger", "--device", number)
	}
	l.listed("phone", "me: 3 messages, 1 KiB\n")
	read("123", "laptop", "--device", "2/2")
	l.listed("phone", "no mail is waiting\n")
	l.drains(2, "", "stranger", "--device", "2/2")
	l.lanternet(2, "", "recv", "phone", "--device", "3/2")
}

// The whole directory is copied, state and all. Neither copy's drain may succeed while the other has taken its mail.
func copiedDevice(l *live) {
	l.sharedAs("phone")
	l.drains(0, "", "phone")
	l.check(os.CopyFS(l.identityDir("laptop"), os.DirFS(l.identityDir("phone"))))
	l.check(os.Chmod(filepath.Join(l.identityDir("laptop"), "identity.key"), 0o600))
	for _, pair := range [][2]string{{"phone", "laptop"}, {"laptop", "phone"}} {
		l.lanternet(0, "", "send", "phone", "1")
		l.drains(0, "1", pair[0])
		l.contains(l.drains(1, "", pair[1]), "1 message went without coming here")
	}
	// What its own user has discarded is no surprise.
	l.lanternet(0, "", "send", "phone", "2")
	l.lanternet(0, "", "mailbox", "phone", "--discard", "me")
	l.drains(0, "", "phone")
}

// Whatever comes between another machine's discard and the next drain, that drain fails, and no later one does.
func oneDrainFailsForMissedMail(l *live) {
	l.sharedAs("phone", "laptop", "elsewhere")
	discardAt := func(machine string) {
		l.lanternet(0, "", "send", "phone", "unread")
		l.lanternet(0, "", "mailbox", machine, "--discard", "me")
	}
	failsOnce := func(reader string) {
		l.Helper()
		l.contains(l.drains(1, "", reader), "1 message went without coming here")
		l.drains(0, "", reader)
	}
	for _, between := range []func(){
		func() {}, // and it is the first run
		func() { l.drains(0, "", "phone", "--keep") },
		func() { discardAt("phone") },
		func() {
			l.lanternet(0, "", "send", "phone", "read")
			l.lanternet(0, "", "recv", "phone", "--count", "1")
		},
	} {
		discardAt("elsewhere")
		between()
		failsOnce("phone")
	}
	l.takeStep(l.drains(2, "", "laptop"), 0)
	discardAt("elsewhere")
	failsOnce("laptop")
}

// A gateway that only sends has no mail kept for it. Once it is asked for mail, it is a device like any other.
func gatewayDevice(l *live) {
	l.sharedAs("bob")
	g := l.gateway("bob")
	l.lanternet(0, "", "send", "bob", "1")
	l.drains(0, "1", "bob")
	l.listed("bob", "no mail is waiting\n")
	get := func(status int) io.ReadCloser {
		request, _ := http.NewRequestWithContext(l.ctx, http.MethodGet, fmt.Sprint(g.url.Load(), "/v1/mail"), nil)
		response, err := http.DefaultClient.Do(request)
		if l.check(err); response.StatusCode != status {
			l.Fatalf("GET /v1/mail: %s", response.Status)
		}
		l.Cleanup(func() { _ = response.Body.Close() })
		return response.Body
	}
	refusal, err := io.ReadAll(get(http.StatusConflict))
	l.check(err)
	l.takeStep(strings.Replace(string(refusal), "NAME", "bob", 1), 0)
	l.lanternet(0, "", "send", "bob", "for both")
	l.drains(0, "for both", "bob")
	events := get(http.StatusOK)
	for read := ""; !strings.Contains(read, `"text":"for both"`); {
		data := make([]byte, 1024)
		n, err := events.Read(data)
		l.check(err)
		read += string(data[:n])
	}
}
