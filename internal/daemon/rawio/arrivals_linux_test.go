package rawio

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// timedPair returns the two ends of a connection, and the times of arrival at the second.
func timedPair(t *testing.T) (net.Conn, *Conn, *Arrivals) {
	t.Helper()
	listener, err := Listen("127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	out, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	t.Cleanup(func() { _ = out.Close() })
	accepted, err := listener.Accept()
	must(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	in := accepted.(*Conn)
	arrivals, err := in.TimeArrivals()
	must(t, err)
	return out, in, arrivals
}

func TestTheKernelSaysWhenUnreadBytesArrived(t *testing.T) {
	out, in, arrivals := timedPair(t)
	// The kernel starts to take timestamps a little after it is first asked.
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		sent := time.Now()
		_, err := out.Write([]byte{1})
		must(t, err)
		reading := time.Now()
		_, err = in.Read(make([]byte, 1))
		must(t, err)
		if at := arrivals.Latest(); at.After(sent) && at.Before(reading) {
			return
		}
	}
	t.Error("no byte arrived between its write and its read")
}

// A packet that overtakes another keeps its timestamp, though it cannot be read until that has come.
// A peer can arrange that. Here a filter drops the long packets for a while, and lets a short one by.
func TestBytesThatOvertookALostPacketArriveWithIt(t *testing.T) {
	out, in, arrivals := timedPair(t)
	const long, held = 1000, 300 * time.Millisecond
	dropFrom := func(length uint32) {
		filter := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
			{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: length, Jf: 1},
			{Code: unix.BPF_RET | unix.BPF_K},
			{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
		}
		must(t, in.Control(func(fd int) error {
			return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
		}))
	}
	dropFrom(long)
	for _, size := range []int{long, 1} {
		time.Sleep(held / 10) // for the kernel to start its timestamps, and to keep the two apart
		_, err := out.Write(make([]byte, size))
		must(t, err)
	}
	time.Sleep(held)
	released := time.Now()
	dropFrom(1 << 20)
	_, err := io.ReadFull(in, make([]byte, long+1))
	must(t, err)
	if early := released.Sub(arrivals.Latest()); early > held/2 {
		t.Errorf("they seem to have arrived %v before they could be read", early)
	}
}
