package stored

import (
	"encoding/json"
	"os"
	"regexp"
	"strings"

	"github.com/lanternet/lanternet/chain"
	daemon "github.com/lanternet/lanternet/internal/daemon/node"
)

var (
	// longFile has some hundreds of parts, which all differ, and compresses well.
	longFile = strings.ReplaceAll(numbered("page", 1, 1000), "page", strings.Repeat("page", 2000))

	shopToken, kioskToken = strings.Repeat("5", 64), strings.Repeat("6", 64)
)

// storeFilesAndStamps stores what aae01a19 had no form for, in a network of four anchors and a newcomer.
func (s *site) storeFilesAndStamps() {
	s.storeTicketed(5)
	for _, name := range []string{"bob", "carol", "dora", "kiosk", "shop", "tess"} {
		s.write(name+".id", s.run("keygen", name))
	}
	s.run("send", "carol", "carol 1", "--as", "alice", "--receipt", "sealed.json")
	s.run("send", "carol", "carol 2", "--as", "alice", "--receipt", "sealable.json")
	s.renew()
	s.run("stamp", "sealed.json")
	s.run("send", "carol", "carol 3", "--as", "alice", "--receipt", "stamped.json")
	s.storeListedDevices()

	s.write("token", shopToken)
	s.write("others", "kiosk "+kioskToken)
	s.startSharedGateway()
	for _, s.token = range []string{kioskToken, shopToken} {
		s.post("deleted", 30, 200)
		s.call("DELETE", "/deleted", "", "", 204)
		s.write(s.token+".answer", s.post("delivered", 30, 200))
	}
	s.storeUnfinishedFiles()
}

func (s *site) startSharedGateway() { s.startGateway("--token-file", "token", "--others", "others") }

// renew publishes a revision, and waits until the anchors have copied the logs that it seals.
// `network sign` refuses a distant expiry.
func (s *site) renew() {
	s.run("network", "revise", "--network", "node0/network.json")
	var draft struct {
		Network  json.RawMessage `json:"network"`
		Revision chain.Revision  `json:"revision"`
	}
	check(s.T, json.Unmarshal([]byte(s.read("revision.json")), &draft))
	network, err := chain.ParseNetwork(draft.Network)
	check(s.T, err)
	offline, err := daemon.ReadKey(s.path("offline.key"))
	check(s.T, err)
	draft.Revision.Expires = network.First.Expires
	draft.Revision.Sign(network, offline)
	signed, err := json.Marshal(draft)
	check(s.T, err)
	s.write("revision.json", string(signed))
	before := s.read("node0/network.json")
	s.run("network", "publish", "revision.json", "--node", "http://"+api(0))
	check(s.T, os.Remove(s.path("revision.json")))
	s.await("the revision is saved", func() bool { return s.read("node0/network.json") != before })
	s.await("the logs are copied", func() bool {
		return s.lanternet("network", "stamps", "--network", "node0/network.json").Run() == nil
	})
}

func (s *site) storeListedDevices() {
	s.write("laptop/carol/identity.key", s.read("lanternet/identities/carol/identity.key"))
	s.run("recv", "carol", "--drain")
	_, hint := s.exits(2, s.lanternet("recv", "carol", "--drain", "--identities", "laptop"))
	s.run("devices", "carol", "--add", regexp.MustCompile(`--add (\w+)`).FindStringSubmatch(hint)[1], "--name", "laptop")
	s.sendLines("carol", numbered("carol", 4, 9), "--lines")
	s.run("recv", "carol", "--count", "4")
	s.exits(0, s.lanternet("recv", "carol", "--count", "2", "--identities", "laptop"))
}

// storeUnfinishedFiles kills the gateway, `send` and the TypeScript client, each after the first parts of a file.
func (s *site) storeUnfinishedFiles() {
	s.call("POST", "?wait=0&name=shop.txt&to="+s.identity("dora"), "file", longFile, 202)
	s.killInFile("gateway", 1)
	s.write("alice.txt", longFile)
	s.start("send", s.lanternet("send", "dora", "--as", "alice", "--file", "alice.txt", "--receipt", here+"file.json"))
	s.killInFile("send", 2)
	check(s.T, os.Rename(s.path("alice.txt"), s.path("tess.txt")))
	s.start("tess", s.typescript("1", "post", s.identity("dora"), "tess.txt"))
	s.killInFile("tess", 3)
	check(s.T, os.Remove(s.path("tess.txt")))
}

// killInFile kills a program once Dora has several parts from each of so many senders.
func (s *site) killInFile(program string, senders int) {
	s.await(program+" has sent some parts", func() bool {
		var mailbox struct{ Unread []struct{ Messages int } }
		check(s.T, json.Unmarshal([]byte(s.run("mailbox", "dora", "--json")), &mailbox))
		begun := 0
		for _, sender := range mailbox.Unread {
			if sender.Messages > 1 {
				begun++
			}
		}
		return begun == senders
	})
	s.kill(program)
}

// filesAndStampsOpenWhole checks what storeFilesAndStamps has left.
func (s *site) filesAndStampsOpenWhole() {
	s.step("receipt files", func(s *site) {
		s.verifies("sealed.json", "carol 1", true)
		s.verifies("sealable.json", "carol 2", false)
		s.verifies("stamped.json", "carol 3", false)
	})
	s.restartNodes(5, 5)
	s.restartNodes(5, 5)
	s.step("stamps", (*site).stampsAreSealed)
	s.step("listed devices", (*site).listedDevicesGoOn)
	s.step("unfinished files", (*site).filesArriveWhole)
	s.step("shared gateway", (*site).sharedGatewayKnowsItsKeys)
	s.step("newcomer", func(s *site) {
		s.join(5)
		s.awaitNodes(6, 6)
	})
}

func (s *site) verifies(receipt, content string, sealed bool) {
	s.Helper()
	s.write("content", content)
	said := s.run("verify", receipt, "--payload", "content", "--to", "carol", "--json")
	if !strings.Contains(said, `"recorded`) || strings.Contains(said, `"sealed":true`) != sealed {
		s.Errorf("%s: want a stamp, and sealed=%v, got %s", receipt, sealed, said)
	}
	s.must(s.typescript("1", "verify", receipt, "content", s.identity("carol")))
}

func (s *site) stampsAreSealed() {
	s.run("stamp", "sealable.json")
	s.verifies("sealable.json", "carol 2", true)
	s.renew()
	s.run("stamp", "sealed.json", "stamped.json")
	s.verifies("sealed.json", "carol 1", true)
	s.verifies("stamped.json", "carol 3", true)
}

func (s *site) listedDevicesGoOn() {
	if listed := s.run("devices", "carol"); !strings.Contains(listed, "laptop") {
		s.Errorf("the laptop is not among the devices:\n%s", listed)
	}
	s.run("send", "carol", "carol 10", "--as", "alice")
	s.same("the first device's mail", s.run("recv", "carol", "--drain"), numbered("alice: carol", 8, 10))
	s.same("the laptop's mail", s.run("recv", "carol", "--drain", "--identities", "laptop", "--bare"),
		strings.ReplaceAll(numbered("carol", 6, 10), "\n", ""))
}

func (s *site) filesArriveWhole() {
	s.startSharedGateway()
	s.run("send", "--resume", "--as", "alice", "--receipt", here+"file.json")
	s.must(s.typescript("1", "flush"))
	s.token = shopToken
	s.call("GET", "/file?wait=120", "", "", 200)

	s.run("recv", "dora", "--drain", "--into", "inbox")
	if saved, err := os.ReadDir(s.path("inbox")); len(saved) != 3 {
		s.Errorf("Dora has the files %v (%v), want three", saved, err)
	}
	for _, name := range []string{"alice.txt", "shop.txt", "tess.txt"} {
		s.same(name, s.read("inbox/"+name), longFile)
	}
	s.run("verify", "file.json", "--payload", "inbox/alice.txt", "--to", "dora")
}

func (s *site) sharedGatewayKnowsItsKeys() {
	knowsItsKeys := func() {
		for _, s.token = range []string{kioskToken, shopToken} {
			s.same("the key's message", s.messageID(s.post("delivered", 30, 200)), s.messageID(s.read(s.token+".answer")))
			s.call("GET", "/deleted", "", "", 404, 410)
		}
	}
	knowsItsKeys()
	s.kill("gateway")
	s.forget("shop")
	s.forget("kiosk")
	s.startSharedGateway()
	knowsItsKeys()
	s.mailIs(s.run("recv", "bob", "--drain"), map[string]string{
		"alice": numbered("alice", 3, 6),
		"shop":  "gateway deleted\ngateway delivered\n",
		"kiosk": "gateway deleted\ngateway delivered\n",
	})
}
