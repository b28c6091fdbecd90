package livetest

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
)

// A raw payload with the mark of a ciphertext is saved as a release without unlocks saved its letters.
func aLetterWithoutItsSecretIsNotDelivered(l *live) {
	firm := client.IdentityOf(l.name("firm", "11"))
	l.grant("firm", "laptop")
	config := client.Config{Secret: l.name("me", "00"), Dir: filepath.Join(l.dir, "state"), Raw: true, Hold: true}
	first := l.open(config)
	_, err := first.Send(l.ctx, firm, []byte(secrecy.Mark+strings.Repeat("x", 60)))
	l.check(errors.Join(err, first.Close()))
	second := l.open(config)
	sending := second.Pending()[0]
	sending.Release()
	_, outcome := sending.Delivered(l.ctx)
	_, acceptance := sending.Accepted(l.ctx)
	l.check(second.Records.Sync())
	page, err := second.Records.List(client.Query{})
	if l.check(err); !errors.Is(outcome, client.ErrNotUnlocked) || acceptance == nil || page.Records[0].State != client.StateUnknown {
		l.Fatalf("it ends with %v, and its record is %+v", outcome, page.Records[0])
	}
}

// Senders stop while a firm's section is down. Each says what it still owes, and pays that in its next run.
func unlocksAfterAnOutage(l *live) {
	secret := l.name("firm", "11")
	firm := client.IdentityOf(secret)
	for _, name := range []string{"me", "shop", "bob"} {
		l.name(name, "00")
	}
	l.grant("firm", "laptop")
	asker := l.command("lanternet", "send", "bob", "contract", "--as", "laptop", "--confirm")
	l.check(asker.Start())
	for out := ""; !strings.Contains(out, "firm"); {
		out, _ = l.lanternet(0, "", "mailbox", "bob")
	}
	g := l.gateway("shop")
	g.outcome("first", firm, "1")
	l.drains(0, "1", "laptop")

	restart := l.stop(l.members(secret))
	g.post("second", firm, "2", 0)
	_, said := l.lanternet(0, "", "send", "firm", "3", "--accepted")
	l.contains(said, "can open this only after")
	l.contains(l.drains(0, "contract", "bob", "--confirm-all"), "goes on with the next recv")
	g.kill()
	l.check(os.RemoveAll(l.stateOf("shop", "gateway")))
	restart()
	l.heal()

	l.drains(0, "", "bob")
	for out := ""; !strings.Contains(out, "shop"); {
		out, _ = l.lanternet(0, "", "mailbox", "laptop")
	}
	g.start()
	l.lanternet(0, "", "send", "--resume")
	for g.outcome("second", firm, "2").State != "delivered" {
	}
	out, _ := l.lanternet(0, "", "recv", "laptop", "--drain", "--bare")
	l.contains(out, "2", "3")
	_ = asker.Process.Kill() // Its wait may have ended in the outage.
	_ = asker.Wait()
}
