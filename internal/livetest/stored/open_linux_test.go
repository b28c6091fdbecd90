package stored

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestWhatEachReleaseStoredOpensWhole(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts processes")
	}
	inOwnNetwork(t, "../../..", func(programs string) {
		t.Run("aae01a19", func(t *testing.T) { unpack(t, programs, "aae01a19").opensWhole() })
		t.Run("aae01a19-one-host", func(t *testing.T) { unpack(t, programs, "aae01a19-one-host").ticketedGoesOn(1) })
		t.Run("aae01a19-five-hosts", func(t *testing.T) { unpack(t, programs, "aae01a19-five-hosts").ticketedGoesOn(5) })
		t.Run("626e01b6", func(t *testing.T) { unpack(t, programs, "626e01b6").opensWhole() })
		t.Run("626e01b6-files", func(t *testing.T) { unpack(t, programs, "626e01b6-files").filesAndStampsOpenWhole() })
		t.Run("252d2197", func(t *testing.T) { unpack(t, programs, "252d2197").opensWhole() })
		t.Run("252d2197-files", func(t *testing.T) { unpack(t, programs, "252d2197-files").filesAndStampsOpenWhole() })
		t.Run("16816792", func(t *testing.T) { unpack(t, programs, "16816792").opensWhole() })
		t.Run("16816792-files", func(t *testing.T) { unpack(t, programs, "16816792-files").filesAndStampsOpenWhole() })
		t.Run("16816792-partners", func(t *testing.T) { unpack(t, programs, "16816792-partners").partnersAndJobsOpenWhole() })
	})
}

func unpack(t *testing.T, programs, name string) *site {
	s := newSite(t, programs)
	archives, err := filepath.Glob(filepath.Join("testdata", name+".tar.*"))
	check(t, err)
	tool(t, "tar", "-xf", archives[0], "-C", s.dir)
	return s
}

// opensWhole checks what TestMake has left, by what its users are told.
func (s *site) opensWhole() {
	s.step("receipt file", func(s *site) {
		if strings.Contains(s.read("receipt.json"), `"stamp":"`) {
			s.showsLarge("receipt.json")
		} else {
			s.exits(9, s.lanternet("verify", "receipt.json")) // until its signers have proved possession
		}
	})
	// The second start opens what the first has migrated, after a crash.
	s.restartNodes(8, 4)
	s.restartNodes(8, 4)
	s.step("receipt file, stamped by each client", func(s *site) {
		s.write("copy.json", s.read("receipt.json"))
		s.run("stamp", "receipt.json")
		s.showsLarge("receipt.json")
		s.must(s.typescript("1", "stamp", "copy.json"))
		s.showsLarge("copy.json")
	})
	s.step("pending mail of send", (*site).sendResumes)
	s.step("pending mail of TypeScript", func(s *site) { s.must(s.typescript("1", "flush")) })
	s.step("gateway", (*site).gatewayKnowsItsKeys)
	s.step("mailbox", (*site).mailIsWhole)
	s.step("rules", (*site).rulesHold)
	s.step("devices", (*site).devicesGoOn)
	s.step("TypeScript devices", (*site).typescriptDevicesGoOn)
}

func (s *site) showsLarge(receipt string) {
	s.run("verify", receipt, "--payload", "large", "--to", "bob")
	s.must(s.typescript("1", "verify", receipt, "large", s.identity("bob")))
}

func (s *site) same(what, got, want string) {
	s.Helper()
	if got != want {
		s.Errorf("%s: got\n%.1000s\nwant\n%.1000s", what, got, want)
	}
}

func (s *site) sendResumes() {
	s.run("send", "--resume", "--as", "alice", "--receipt", here+"owed.json")
	s.write("content", "alice 21")
	s.run("verify", "owed.json", "--payload", "content", "--to", "bob")
	if said := s.run("send", "--resume", "--as", "late", "--json"); strings.Count(said, `"stage":"delivered"`) != 1 {
		s.Errorf("want one receipt, got %s", said)
	}
	s.run("send", "bob", "alice 22", "--as", "alice")
}

func (s *site) gatewayKnowsItsKeys() {
	ids := map[string]string{"delivered": s.messageID(s.read("delivered.answer"))}
	knowsItsKeys := func() {
		for key, id := range ids {
			s.same("the message of key "+key, s.messageID(s.post(key, 30, 200)), id)
			s.call("POST", "?to="+s.identity("bob"), key, "other content", 422)
		}
		s.call("GET", "/deleted", "", "", 404, 410)
	}
	s.startGateway()
	for _, key := range []string{"accepted", "pending"} {
		ids[key] = s.messageID(s.call("GET", "/"+key+"?wait=120", "", "", 200))
	}
	knowsItsKeys()
	s.write("fetched.json", s.call("GET", "/delivered/receipt", "", "", 200))
	s.write("content", "gateway delivered")
	s.run("verify", "fetched.json", "--payload", "content", "--to", "bob")
	ids["new"] = s.messageID(s.post("new", 30, 200))

	// Without its journal, the gateway has only the log in the network.
	s.kill("gateway")
	s.forget("shop")
	s.startGateway()
	knowsItsKeys()
}

func (s *site) mailIsWhole() {
	// Nobody can wait for the receipt of mail whose sender has gone.
	var mail string
	s.await("the accepted mail of a sender that has gone arrives", func() bool {
		mail += s.run("recv", "bob", "--drain")
		return strings.Contains(mail, "gone 2")
	})
	s.mailIs(mail, map[string]string{
		"alice": numbered("alice", 6, 20) + s.read("large") + "\n" + numbered("alice", 21, 22),
		"gone":  numbered("gone", 1, 2),
		"late":  numbered("late", 1, 2),
		"tess":  numbered("tess", 1, 3),
		"shop":  "gateway deleted\ngateway delivered\ngateway accepted\ngateway pending\ngateway new\n",
	})
	s.same("a second drain", s.run("recv", "bob", "--drain"), "")
}

// mailIs compares what `recv` has printed with the lines that each sender has sent.
func (s *site) mailIs(mail string, sent map[string]string) {
	got := map[string]string{}
	for line := range strings.Lines(mail) {
		sender, text, _ := strings.Cut(line, ": ")
		got[sender] += text
	}
	for sender, want := range sent {
		s.same("the mail from "+sender, got[sender], want)
		delete(got, sender)
	}
	if len(got) > 0 {
		s.Errorf("mail that nobody sent: %v", got)
	}
}

func (s *site) rulesHold() {
	var rules struct{ Blocked, Allowed []string }
	check(s.T, json.Unmarshal([]byte(s.run("mailbox", "bob", "--json")), &rules))
	if !slices.Equal(rules.Blocked, []string{s.identity("spammer")}) {
		s.Errorf("blocked are %v, want the spammer", rules.Blocked)
	}
	if !slices.Equal(rules.Allowed, []string{s.identity("alice")}) {
		s.Errorf("allowed are %v, want Alice", rules.Allowed)
	}
}

// devicesGoOn lets the device that is ahead read first, which must drop nothing that the other has not had.
func (s *site) devicesGoOn() {
	first := []string{"recv", "carol", "--drain", "--device", "1/2"}
	second := []string{"recv", "carol", "--drain", "--device", "2/2", "--identities", "laptop", "--bare"}
	s.run("send", "carol", "carol 7", "--as", "alice")
	s.same("the first device's mail", s.run(first...), numbered("alice: carol", 5, 7))
	s.same("the second device's mail", s.run(second...), strings.ReplaceAll(numbered("carol", 3, 7), "\n", ""))

	s.run("send", "carol", "carol 8", "--as", "alice")
	s.same("the second device's new mail", s.run(second...), "carol 8")
	s.same("the first device's new mail", s.run(first...), "alice: carol 8\n")
	s.await("the mail that both have had is dropped", func() bool {
		return !strings.Contains(s.run("mailbox", "carol", "--json"), s.identity("alice"))
	})
}

// typescriptDevicesGoOn has the second device ahead, and so reads with that first.
func (s *site) typescriptDevicesGoOn() {
	s.run("send", "tess", "tess 7", "--as", "alice")
	s.same("the second device's mail", s.must(s.typescript("2", "drain")), numbered("tess", 5, 7))
	s.same("the first device's mail", s.must(s.typescript("1", "drain")), numbered("tess", 3, 7))
	s.same("a second drain", s.must(s.typescript("1", "drain")), "")
}
