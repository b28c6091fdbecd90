package gateway

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/wire"
)

// printDeviceKeys has the example's device answer 2,000 commands and make 2,000 reports, and prints their keys.
const printDeviceKeys = `
import secrets, sys, device

class Gateway:
    left = 4000
    def send(self, messages): pass
    def letters(self):
        return ({"from": "s", "id": secrets.token_hex(32), "stream": "5be0", "number": n} for n in range(1, 2001))
    def forget(self, key):
        print(key)
        self.left -= 1
        if not self.left: sys.exit()

gateway = Gateway()
device.answer(gateway, "s")
device.report(gateway, "s", 0)
`

// A fleet makes millions of keys a day, and a spent key stays in the log for good.
func TestTheExampleDeviceLeavesRoomInTheLog(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("the example needs python3")
	}
	cmd := exec.CommandContext(t.Context(), "python3", "-B", "-c", printDeviceKeys)
	cmd.Dir = "../../examples/devices"
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	keys := slices.Compact(slices.Sorted(strings.FieldsSeq(string(out))))
	size := 0
	for _, b := range keylog.BlocksOf(keys) {
		size += len(wire.Encode(&b))
	}
	if len(keys) != 4000 || size > len(keys)/10 {
		t.Errorf("%d different keys take %d bytes once they are spent, want 4000 in at most 400", len(keys), size)
	}
}
