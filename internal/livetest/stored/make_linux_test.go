package stored

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var (
	release  = flag.String("release", "", "a checkout of the release whose programs TestMake runs")
	archive  = flag.String("archive", "", "the file that TestMake writes")
	hosts    = flag.Int("hosts", 0, "have TestMake store a network of so many hosts, with tickets, and not two sections")
	files    = flag.Bool("files", false, "have TestMake store unfinished files, listed devices, stamps and a shared gateway")
	partners = flag.Bool("partners", false, "have TestMake store names, a granted device, a work queue and a message to many")
)

// TestMake has a release write one of each thing that it stores.
func TestMake(t *testing.T) {
	if *release == "" || *archive == "" {
		t.Skip("it needs -release and -archive")
	}
	inOwnNetwork(t, *release, func(programs string) {
		s := newSite(t, programs)
		switch {
		case *files:
			s.storeFilesAndStamps()
		case *partners:
			s.storePartnersAndJobs()
		case *hosts > 0:
			s.storeTicketed(*hosts)
		default:
			sending, receiving := s.foundTwoSections()
			s.makeUsers()
			s.storeDeliveredMail()
			s.storePendingMail(sending, receiving)
		}
		s.killAll()
		s.write("made-by", s.run("version"))
		// A node makes its reserve again.
		tool(t, "tar", "--exclude=reserve", "--exclude=.lock-*", "--owner=0", "--group=0", "--numeric-owner",
			"-caf", *archive, "-C", s.dir, ".")
	})
}

// initArgs make a network whose keys are due for renewal whenever it is opened, so what was stored is handed over too.
func initArgs(flags ...string) []string {
	return append(place(0, "network", "init", "stored", "--batch=1s", "--renewal=2m", "--lifetime=800000h"), flags...)
}

// found edits the file that `network init` has written, and starts the founders.
// No flag sets a distant expiry, or the sizes of sections.
func (s *site) found(founders int, edit func(file map[string]any)) {
	var file map[string]any
	check(s.T, json.Unmarshal([]byte(s.read("node0/network.json")), &file))
	file["revisions"].([]any)[0].(map[string]any)["expires"] = "2120-01-01T00:00:00Z"
	edit(file)
	edited, err := json.MarshalIndent(file, "", "  ")
	check(s.T, err)
	s.write("network.json", string(edited))
	check(s.T, os.Remove(s.path("node0/network.json")))
	check(s.T, os.RemoveAll(s.path("node0/store")))
	for i := range founders {
		s.run("network", "found", "network.json", "--dir", node(i))
		s.startNode(i, place(i)...)
	}
}

// foundTwoSections starts eight nodes, and returns the four of section 0 and the four of section 1.
func (s *site) foundTwoSections() (zero, one []string) {
	args := initArgs("--slots=0")
	for i := 1; i < 8; i++ {
		args = append(args, "--founder", strings.TrimSpace(s.run(place(i, "network", "contact")...)))
	}
	s.exits(0, s.lanternet(args...))

	s.found(8, func(file map[string]any) {
		params := file["params"].(map[string]any)
		params["min_seats"], params["split_seats"], params["max_seats"] = 4, 4, 8
		for i, founder := range file["founders"].([]any) {
			founder := founder.(map[string]any)
			founder["address"] = fmt.Sprintf("%x%s", 2*i, founder["address"].(string)[1:])
		}
	})
	s.awaitNodes(8, 4)
	for i := range 8 {
		if inSectionZero(s.status(i)) {
			zero = append(zero, node(i))
		} else {
			one = append(one, node(i))
		}
	}
	return zero, one
}

func inSectionZero(output string) bool {
	_, address, _ := strings.Cut(output, `"address":"`)
	return address < "8"
}

// makeUsers puts the senders in section 0, and Bob and Carol in section 1. Tess uses the TypeScript client.
func (s *site) makeUsers() {
	for _, name := range []string{"alice", "gone", "late", "shop", "spammer", "tess", "bob", "carol"} {
		for inSectionZero(s.run("keygen", name, "--json")) == (name == "bob" || name == "carol") {
			check(s.T, os.RemoveAll(s.path("lanternet/identities/"+name)))
		}
		s.write(name+".id", s.run("keygen", name))
	}
	s.write("laptop/carol/identity.key", s.read("lanternet/identities/carol/identity.key"))
}

func (s *site) sendLines(to, lines string, flags ...string) {
	s.Helper()
	cmd := s.lanternet(append([]string{"send", to, "--as", "alice"}, flags...)...)
	cmd.Stdin = strings.NewReader(lines)
	s.must(cmd)
}

func (s *site) storeDeliveredMail() {
	s.sendLines("bob", numbered("alice", 1, 20), "--lines")
	s.run("recv", "bob", "--count", "5")
	s.write("large", strings.Repeat("large ", 3000))
	s.sendLines("bob", s.read("large"), "--receipt", "receipt.json")
	s.run("mailbox", "bob", "--block", "spammer")
	s.run("mailbox", "bob", "--allow", "alice")

	s.sendLines("carol", numbered("carol", 1, 6), "--lines")
	s.run("recv", "carol", "--device", "1/2", "--count", "4")
	s.run("recv", "carol", "--device", "2/2", "--count", "2", "--identities", "laptop")
	s.sendLines("tess", numbered("tess", 1, 6), "--lines")
	s.must(s.typescript("1", "take", "2"))
	s.must(s.typescript("2", "take", "4"))

	s.restartNodes(8, 4) // so that a store has the mail so far in its tables, and the rest in its log
	s.startGateway()
	s.post("deleted", 30, 200)
	s.call("DELETE", "/deleted", "", "", 204)
	s.write("delivered.answer", s.post("delivered", 30, 200))
	s.run("send", "bob", "gone 1", "--as", "gone")
	s.run("send", "bob", "late 1", "--as", "late")
}

func (s *site) storePendingMail(sending, receiving []string) {
	s.start("tess", s.typescript("1", "send", s.identity("bob"), "tess"))
	s.tessSends(1, "delivered")

	// With the recipient's section down, mail is accepted but not delivered. Only the nodes have that of "gone".
	s.kill(receiving...)
	s.post("accepted", 0, 202)
	s.tessSends(2, "accepted")
	s.run("send", "bob", "gone 2", "--as", "gone", "--accepted")
	s.forget("gone")
	s.exits(3, s.lanternet("send", "bob", "alice 21", "--as=alice", "--timeout=8s", "--receipt", here+"owed.json"))

	// With the sender's section short of a quorum, mail is only saved.
	s.kill(sending[2:]...)
	s.post("pending", 0, 202)
	s.tessSends(3, "sending")
	s.exits(8, s.lanternet("send", "bob", "late 2", "--as", "late", "--timeout", "3s"))
	if saved, _ := filepath.Glob(s.path("tess1/message-*")); len(saved) != 2 {
		s.Fatalf("the TypeScript store has the messages %v, want two", saved)
	}
}

// tessSends has the TypeScript client send its next message, and waits until that reaches a stage.
func (s *site) tessSends(number int, stage string) {
	s.await("the TypeScript client opens", func() bool { return strings.Contains(s.log("tess"), "open") })
	check(s.T, s.running["tess"].Process.Signal(os.Interrupt))
	said := fmt.Sprint(stage, " ", number)
	s.await(said, func() bool { return strings.Contains(s.log("tess"), said) })
}
