package livetest

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
)

func TestADeviceWaitsToForgetAKeyThatIsPending(t *testing.T) {
	var calls atomic.Int32
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) == 1 {
			w.WriteHeader(http.StatusConflict)
		}
	}))
	defer gateway.Close()
	const program = `import api, sys; api.pause = print; api.Gateway(sys.argv[1], "token").forget("key")`
	device := exec.CommandContext(t.Context(), "python3", "-B", "-c", program, gateway.URL)
	device.Dir, device.Env = "../../examples/devices", append(os.Environ(), "no_proxy=*")
	if output, err := device.CombinedOutput(); err != nil || calls.Load() != 2 {
		t.Errorf("after %d calls: %v\n%s", calls.Load(), err, output)
	}
}
