package record

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/mail"
)

func TestClientsBehindAHostileForwarderKeepThePromises(t *testing.T) {
	recordWith(t, func(r *recorder) ([]role, []role) {
		typeScript()
		f := &forwarder{recorder: r, node: must(url.Parse(r.peers[0].API)), past: map[string][][]byte{}}
		server := httptest.NewServer(f)
		r.Cleanup(server.Close)
		r.via = server.URL
		return []role{
				{"via-library0", "0", r.librarySender}, {"via-library1", "1", r.librarySender}, {"via-command1", "1", r.forwardedSender},
				{"typescript-via0", "0", r.librarySender}, {"steady0", "0", r.steadySender},
			}, []role{
				{"via-library-reader", "1", r.libraryReader}, {"typescript-via-reader", "0", r.libraryReader},
				{"via-draining-reader", "1", r.drainingReader}, {"absent0", "0", r.absentReader},
			}
	}, func(r *recorder) {
		time.Sleep(40 * time.Second)
		crashes(r)
	})
}

// forwardedSender is never refused, since nothing is wrong with its mail.
func (r *recorder) forwardedSender(name string) {
	for i := 0; pause(r.sending, 300*time.Millisecond); i++ {
		if l := r.next(name, i); r.believe(l, r.send(l, "--via", r.via)) == 4 {
			r.wrong(name, "the forwarder had %v given up", l)
		}
	}
	r.resume(name)
}

// forwarder stands before an honest node. For as long as mail is sent, it tells one kind of lie to everyone for two seconds in every four.
type forwarder struct {
	*recorder
	node *url.URL

	pastMu sync.Mutex
	past   map[string][][]byte // responses, by method
}

var lies = []string{"refuse", "refuse proofs", "refuse in the member's name", "end", "withhold", "replay", "spoil answers", "spoil requests", "shuffle runs", "repeat", "hang up"}

func (f *forwarder) lie() (lie string, reason pb.Reason) {
	turn := int(time.Since(f.began) / (2 * time.Second))
	if turn%2 == 0 || f.sending.Err() != nil {
		return "", 0
	}
	final := []pb.Reason{pb.Reason_REASON_CONFLICT, pb.Reason_REASON_SIGNATURE, pb.Reason_REASON_MALFORMED, pb.Reason_REASON_TOO_LARGE}
	return lies[turn/2%len(lies)], final[turn/2/len(lies)%len(final)]
}

func (f *forwarder) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if request.Header.Get("Upgrade") == "" {
		f.plain(w, request)
		return
	}
	start, _ := io.ReadAll(request.Body)
	node, err := net.Dial("tcp", f.node.Host)
	if err != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	defer node.Close()
	const upgrade = "Connection: Upgrade\r\nUpgrade: lanternet-calls/1\r\n"
	fmt.Fprintf(node, "POST %s HTTP/1.1\r\nHost: node\r\n%sContent-Length: 0\r\n\r\n", request.URL.Path, upgrade)
	answers := bufio.NewReader(node)
	response, err := http.ReadResponse(answers, nil)
	if err == nil {
		defer response.Body.Close()
	}
	if err != nil || response.StatusCode != http.StatusSwitchingProtocols {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	caller, calls, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer caller.Close()
	fmt.Fprintf(caller, "HTTP/1.1 101 Switching Protocols\r\n%s\r\n", upgrade)
	var methods sync.Map // by call
	go func() {
		defer node.Close()
		frames := io.MultiReader(strings.NewReader(string(start)), calls)
		for frame := new(pb.ClientFrame); readFrame(frames, frame); {
			if frame.Method != "" {
				methods.Store(frame.Call, frame.Method)
			}
			if lie, _ := f.lie(); lie == "spoil requests" {
				frame.Request = spoil(frame.Request)
			}
			writeFrame(node, frame)
		}
	}()
	for frame := new(pb.NodeFrame); readFrame(answers, frame); {
		method, _ := methods.LoadOrStore(frame.Call, "")
		if lie, _ := f.lie(); lie == "hang up" && rand.N(3) == 0 {
			return
		}
		for _, told := range f.retell(method.(string), frame) {
			writeFrame(caller, told)
		}
	}
}

// plain forwards a call of Connect's, whose refusals and ends it can fake as well.
func (f *forwarder) plain(w http.ResponseWriter, request *http.Request) {
	lie, reason := f.lie()
	streams := strings.Contains(request.Header.Get("Content-Type"), "connect+")
	refusal := fmt.Sprintf(`{"code":"already_exists","details":[{"type":"lanternet.v1.Refusal","value":"%s","debug":{"reason":"%v"}}]}`, encodeRefusal(reason), reason)
	end := func(body string) {
		w.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		w.Write(append(binary.BigEndian.AppendUint32([]byte{2}, uint32(len(body))), body...))
	}
	switch {
	case streams && lie == "refuse":
		end(`{"error":` + refusal + "}")
	case streams && lie == "end":
		end("{}")
	case !streams && strings.HasPrefix(lie, "refuse"):
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusConflict)
		io.WriteString(w, refusal)
	default:
		proxy := httputil.NewSingleHostReverseProxy(f.node)
		proxy.FlushInterval, proxy.ErrorLog = -1, log.New(io.Discard, "", 0)
		proxy.ModifyResponse = func(response *http.Response) error {
			response.Body = spoiler{response.Body, f}
			return nil
		}
		proxy.ServeHTTP(w, request)
	}
}

func encodeRefusal(reason pb.Reason) string {
	return base64.RawStdEncoding.EncodeToString(must(proto.Marshal(&pb.Refusal{Reason: reason})))
}

type spoiler struct {
	io.ReadCloser
	*forwarder
}

func (s spoiler) Read(b []byte) (int, error) {
	n, err := s.ReadCloser.Read(b)
	if lie, _ := s.lie(); lie == "spoil answers" {
		copy(b, spoil(b[:n]))
	}
	return n, err
}

// retell returns what the caller gets in place of a frame.
func (f *forwarder) retell(method string, frame *pb.NodeFrame) []*pb.NodeFrame {
	f.pastMu.Lock()
	defer f.pastMu.Unlock()
	if frame.Response != nil {
		past := append(f.past[method], frame.Response)
		f.past[method] = past[max(0, len(past)-100):]
	}
	lie, reason := f.lie()
	refusal := &pb.NodeFrame{Call: frame.Call, End: true, Error: "no", Reason: reason}
	var page pb.ReadResponse
	isMail := method == "Read" && frame.Response != nil && proto.Unmarshal(frame.Response, &page) == nil
	switch {
	case lie == "refuse", lie == "refuse proofs" && method != "Send":
		frame = refusal
	case lie == "refuse proofs" && frame.Response != nil:
		frame.Response = underUnknownKey(frame.Response)
	case lie == "refuse in the member's name" && method == "Send":
		refused := &pb.SendResponse{Stage: &pb.SendResponse_Refused{Refused: &pb.Refusal{Reason: reason, Signature: make([]byte, 64)}}}
		return []*pb.NodeFrame{{Call: frame.Call, Response: must(proto.Marshal(refused))}, refusal}
	case lie == "end":
		frame = &pb.NodeFrame{Call: frame.Call, End: true}
	case lie == "withhold" && isMail && len(page.Runs) > 0:
		page.Runs = page.Runs[1:]
		frame.Response = append([]byte{}, must(proto.Marshal(&page))...)
	case lie == "shuffle runs" && isMail && len(page.Runs) > 0:
		first, last := page.Runs[0], page.Runs[len(page.Runs)-1]
		first.Attestation, last.Attestation = last.Attestation, first.Attestation
		slices.Reverse(page.Runs)
		frame.Response = must(proto.Marshal(&page))
	case lie == "replay" && frame.Response != nil:
		frame.Response = f.past[method][rand.N(len(f.past[method]))]
	case lie == "spoil answers" && frame.Response != nil:
		frame.Response = spoil(frame.Response)
	case lie == "repeat" && !frame.End:
		return []*pb.NodeFrame{frame, frame}
	}
	return []*pb.NodeFrame{frame}
}

// underUnknownKey alters the attestation in a response to Send, so that the client asks for a proof.
func underUnknownKey(response []byte) []byte {
	var answer pb.SendResponse
	must(0, proto.Unmarshal(response, &answer))
	if attested := cmp.Or(answer.GetDelivered(), answer.GetCertified(), answer.GetAccepted()); attested != nil {
		a := convert.Decode[mail.Attestation](new(convert.Decoder), attested.Attestation)
		a.Key.Generation, a.Key.ID[0] = a.Key.Generation+1, a.Key.ID[0]+1
		attested.Attestation, attested.Proof = convert.EncodeOptional(&a), nil
	}
	return must(proto.Marshal(&answer))
}

func spoil(b []byte) []byte {
	if b = slices.Clone(b); len(b) > 0 {
		b[rand.N(len(b))] ^= 1 << rand.N(8)
	}
	return b
}

func readFrame(from io.Reader, frame proto.Message) bool {
	var length uint32
	if binary.Read(from, binary.BigEndian, &length) != nil {
		return false
	}
	b := make([]byte, length)
	_, err := io.ReadFull(from, b)
	return err == nil && proto.Unmarshal(b, frame) == nil
}

func writeFrame(to io.Writer, frame proto.Message) {
	b := must(proto.Marshal(frame))
	to.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(b))), b...))
}
