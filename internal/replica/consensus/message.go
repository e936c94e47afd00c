package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus/handover"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport/stream"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A message is one of *pb.Message, probe, report, compare, compared, rejoinRequest, rejoinReply, fetch, fetched, keep,
// handover.TrialAnswer and handover.Account. Any of them may be lost, repeated or overtaken, and may outlive its sender.
type message = any

// nonce tells one attempt to pass the gate from every other.
type nonce uint64

// probe asks for a report, and asks a leader to commit a Rejoin as well.
type probe struct {
	Nonce nonce
	Round uint64
}

// report answers a probe. Every replica does so, whether its gate is open or shut.
type report struct {
	Probe probe
	// Nonce is the reporter's own, and Boot is the first that its process had.
	Nonce, Boot nonce
	Term        uint64
	Last        Position
	// Rejoin is where the reporter, as leader, committed the prober's Rejoin.
	// It is zero if it has not.
	Rejoin Position
	// Open says that the reporter has passed its own gate, and so has regained any roster that it lost.
	Open bool
	// Lost says that the reporter may have forgotten anything that it promised.
	Lost bool
	// Restored says that the reporter's gate is shut, and that its operator has put its disk back to an earlier time.
	Restored bool

	// These two travel in a section, and are zero from an earlier release.
	// BootedAt is when the reporter started, in seconds of Unix time.
	BootedAt int64
	// EraBegunFor is zero unless the reporter's gate has stored the term of a new era or run. It is then [bootsOf] or [outageOf] the reports that led to that.
	EraBegunFor nonce

	// These two travel in another. Compares says that the reporter answers a compare, which 727021fe does not.
	Compares bool
	Marks    marks
}

// reportSections has the length of each of those sections. Their tags count from 1.
var reportSections = []int{16, 1 + binary.Size(marks{})}

// fixedReportSize is the length of what comes before them.
var fixedReportSize = binary.Size(report{}) - reportSections[0] - reportSections[1]

// fetch asks for the entries that lead from After towards Target.
type fetch struct {
	Probe         probe
	After, Target Position
	Most          uint64 // The answer holds no more bytes of entries, unless there is only one.
}

// fetched answers a fetch.
type fetched struct {
	fetchedHeader
	entries []*pb.Entry
}

type fetchedHeader struct {
	Fetch  fetch
	Supply supply
}

type supply uint8

const (
	supplyEntries   supply = iota // the entries follow
	supplyCompacted               // they are gone from the log: import the state
	supplyDiverged                // the log does not hold After
	supplyLost                    // the log no longer holds Target
)

// bulky reports whether m travels in the stream for entries, where it cannot
// hold up a heartbeat. Empty appends go there too, to stay in order.
func bulky(m message) bool {
	switch m := m.(type) {
	case *pb.Message:
		return m.GetType() == pb.MsgApp
	case fetched:
		return true
	}
	return false
}

// weight is about the number of bytes that m takes.
func weight(m message) int {
	const header = 1 << 10 // This allows for the roster.
	switch m := m.(type) {
	case *pb.Message:
		return header + sizeOf(m.Entries)
	case fetched:
		return header + sizeOf(m.entries)
	}
	return header
}

// On the wire a message is its kind, then its fields in big-endian order, then whatever it holds of Raft's as protobuf.
// Sections may follow any message that does not end in protobuf. A reader skips those, and kinds that it does not know.
const (
	kindRaft byte = iota + 1
	kindProbe
	kindReport
	kindFetch
	kindFetched
	kindKeep
	kindTrialAnswer
	kindRejoinRequest
	kindRejoinReply
	kindAccount
	kindCompare
	kindCompared
)

// maxMessage bounds an encoded message.
const maxMessage = MaxEntry + 1<<20

// Only the newest heartbeat that waits is sent, since its answer confirms every barrier that the others were for.
// Each barrier anywhere makes a heartbeat, and on a slow link they would queue for ever before everything else.
var codec = stream.Codec{
	Append: appendMessage, Parse: parseMessage, Size: weight, Coalesces: isHeartbeat,
	MaxFrame: maxMessage, MaxQueued: 2 * maxInflightBytes,
}

func isHeartbeat(m message) bool {
	raft, ok := m.(*pb.Message)
	return ok && raft.GetType() == pb.MsgHeartbeat
}

func encodeRoster(roster place.Roster) []byte {
	var w wire.Writer
	roster.Write(&w)
	return w
}

func decodeRoster(b []byte) (place.Roster, error) {
	r := wire.NewReader(b)
	roster := place.ReadRoster(r)
	return roster, r.Done()
}

func appendMessage(b []byte, m message) ([]byte, error) {
	switch m := m.(type) {
	case *pb.Message:
		return proto.MarshalOptions{}.MarshalAppend(append(b, kindRaft), m)
	case probe:
		return binary.Append(append(b, kindProbe), binary.BigEndian, m)
	case report:
		return appendReport(append(b, kindReport), m)
	case rejoinRequest:
		return binary.Append(append(b, kindRejoinRequest), binary.BigEndian, m)
	case rejoinReply:
		return binary.Append(append(b, kindRejoinReply), binary.BigEndian, m)
	case fetch:
		return binary.Append(append(b, kindFetch), binary.BigEndian, m)
	case compare:
		return binary.Append(append(b, kindCompare), binary.BigEndian, m)
	case compared:
		return binary.Append(append(b, kindCompared), binary.BigEndian, m)
	case keep:
		return binary.Append(append(b, kindKeep), binary.BigEndian, m)
	case handover.TrialAnswer:
		return binary.Append(append(b, kindTrialAnswer), binary.BigEndian, m)
	case handover.Account:
		return binary.Append(append(b, kindAccount), binary.BigEndian, m)
	case fetched:
		b, err := binary.Append(append(b, kindFetched), binary.BigEndian, m.fetchedHeader)
		if err != nil {
			return nil, err
		}
		return proto.MarshalOptions{}.MarshalAppend(b, &pb.Message{Entries: m.entries})
	}
	return nil, fmt.Errorf("%T is not a message", m)
}

// parseMessage keeps no reference to b.
func parseMessage(b []byte) (message, error) {
	if len(b) == 0 {
		return nil, errors.New("empty message")
	}
	switch kind, body := b[0], b[1:]; kind {
	case kindRaft:
		m := new(pb.Message)
		return m, proto.Unmarshal(body, m)
	case kindProbe:
		return stream.ParseFixed[probe](body)
	case kindReport:
		return parseReport(body)
	case kindRejoinRequest:
		return stream.ParseFixed[rejoinRequest](body)
	case kindRejoinReply:
		return stream.ParseFixed[rejoinReply](body)
	case kindFetch:
		return stream.ParseFixed[fetch](body)
	case kindFetched:
		return parseFetched(body)
	case kindCompare:
		return stream.ParseFixed[compare](body)
	case kindCompared:
		return stream.ParseFixed[compared](body)
	case kindKeep:
		return stream.ParseFixed[keep](body)
	case kindTrialAnswer:
		return stream.ParseFixed[handover.TrialAnswer](body)
	case kindAccount:
		return stream.ParseFixed[handover.Account](body)
	default:
		return nil, fmt.Errorf("%w: unknown kind of message %d", wire.ErrVersion, kind)
	}
}

func appendReport(b []byte, m report) ([]byte, error) {
	all, err := binary.Append(nil, binary.BigEndian, m)
	if err != nil {
		return nil, err
	}
	w, rest := wire.Writer(append(b, all[:fixedReportSize]...)), all[fixedReportSize:]
	for i, size := range reportSections {
		if section := rest[:size]; slices.Max(section) > 0 {
			w.Section(uint8(i+1), func(w *wire.Writer) { *w = append(*w, section...) })
		}
		rest = rest[size:]
	}
	return w, nil
}

func parseReport(b []byte) (report, error) {
	fixed := min(len(b), fixedReportSize)
	parts, readers := [][]byte{b[:fixed]}, wire.Sections{}
	for i, size := range reportSections {
		section := make([]byte, size)
		parts, readers[uint8(i+1)] = append(parts, section), func(r *wire.Reader) {
			for at := range section {
				section[at] = r.U8()
			}
		}
	}
	rest := wire.NewReader(b[fixed:])
	rest.SectionsOrSkip(readers)
	m, err := stream.ParseFixed[report](slices.Concat(parts...))
	return m, errors.Join(err, rest.Done())
}

func parseFetched(b []byte) (m fetched, err error) {
	n, err := binary.Decode(b, binary.BigEndian, &m.fetchedHeader)
	if err != nil {
		return m, err
	}
	var rest pb.Message
	err = proto.Unmarshal(b[n:], &rest)
	m.entries = rest.Entries
	return m, err
}
