package record

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// Abandoned mail takes a sixth of section 1's disks, so a mailbox there is idle after a day, which is four minutes.
// Those that are read must take all mail through the faults. An idle one refuses mail, keeps what it has, and takes
// more once it is read.
func TestOnlyIdleMailboxesLoseTheirRoom(t *testing.T) {
	long(t)
	f, params := emptyFleet(t), twoOfTen(shortKeys())
	f.nodeFlags = []string{"--disk", "256MiB", "--mailbox", "64MiB"}
	recordIn(f.found(20, params), func(r *recorder) ([]role, []role) {
		typeScript()
		return []role{{"steady0", "0", r.steadySender}, {"gateway", "0", r.gatewaySender}, {"command0", "0", r.commandSender}}, []role{
			{"library-reader", "1", r.libraryReader}, {"typescript-reader", "1", r.libraryReader}, {"draining-reader", "1", r.drainingReader},
		}
	}, func(r *recorder) {
		abandoned := strings.Repeat("0123456789", 4<<20)
		r.check(os.WriteFile(filepath.Join(r.dir, "abandoned"), []byte(abandoned), 0o600))
		r.succeed("send", r.name("gone", "1"), "--file", "abandoned", "--as", r.name("hoarder", "0"))
		idle := time.Now().Add(time.Duration(stream.EpochsADay+6) * params.Lifetime / 6)
		r.failInEachWay(func() {})
		time.Sleep(time.Until(idle))
		sent := 0
		for refused := false; !refused; time.Sleep(5 * time.Second) { // A member that has restarted lets some mail through.
			if sent++; sent > 60 {
				r.Fatal("the idle mailbox still takes mail")
			}
			code, _, stderr := r.lanternet("send", "gone", fmt.Sprint(sent), "--as", "hoarder", "--timeout", "10s")
			if refused = code != 0; refused && !strings.Contains(stderr, mail.ErrNotRead.Error()) {
				r.Fatalf("send ended with %d: %s", code, stderr)
			}
		}
		r.say("message %d to the idle mailbox was refused", sent)
		time.Sleep(deadline) // in which the others must go on
		r.succeed("recv", "gone", "--drain", "--keep", "--into", "gone")
		r.succeed("send", "--resume", "--as", "hoarder", "--timeout", deadline.String())
		got, err := r.peek(r.secret("gone"))
		if err != nil || strings.Join(got, " ") != abandoned+" "+strings.Join(numbers(sent), " ") {
			r.wrong("gone", "its mailbox has %.20q, and the drain's error is %v", got, err)
		}
	})
}
