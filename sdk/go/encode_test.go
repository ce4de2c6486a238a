package edgeward

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
)

func expectCall(t *testing.T, encoded []byte, err error, text string) {
	t.Helper()
	var got, want pb.Call
	if err := prototext.Unmarshal([]byte(text), &want); err != nil {
		t.Fatal(err)
	}
	if err != nil || proto.Unmarshal(encoded, &got) != nil || !proto.Equal(&got, &want) {
		t.Fatalf("%v (%v) is not %v", &got, err, &want)
	}
}

func TestEveryStepIsEncodedAsTheProtoSays(t *testing.T) {
	encoded, err := encodeTransact(nil, Partition{keyspace: "local", name: "\xff"}, "id", If(
		Exists("a"), Absent("b"), Version("c", Less, 0), Value("d", NotEqual, nil), Integer("e", Greater, math.MinInt64), Condition{},
	).Then(
		Put("f", []byte("v")), PutFor("g", nil, -time.Second), Delete("h"), Add("i", -3), Max("j", 4), Get("k"),
		DeleteRange(Range{Prefix: "l", Start: "m", End: "n"}, 5), DeleteRange(Range{}, 0), Action{},
	))
	expectCall(t, encoded, err, `transact { keyspace: "local" partition: "\xff" request_id: "id"
		conditions: [
			{key: "a" exists: true}, {key: "b" exists: false}, {key: "c" compare: COMPARE_LESS version: 0},
			{key: "d" compare: COMPARE_NOT_EQUAL value: ""},
			{key: "e" compare: COMPARE_GREATER integer: -9223372036854775808}, {}]
		actions: [
			{put {key: "f" value: "v"}}, {put {key: "g" ttl_ms: 0}}, {delete {key: "h"}}, {add {key: "i" delta: -3}},
			{max {key: "j" value: 4}}, {get {key: "k"}},
			{delete_range {prefix: "l" start: "m" end: "n" limit: 5}}, {delete_range {}}, {}]}`)
}

func TestNestedLengthsAreRightAtEverySizeOfTheirPrefix(t *testing.T) {
	p := Partition{keyspace: "k", name: "p"}
	for _, edge := range []int{1 << 7, 1 << 14} {
		for size := edge - 30; size <= edge; size++ {
			text := strings.Repeat("x", size)
			encoded, err := encodeTransact(nil, p, "", Do(Put("", []byte(text)), Get("")))
			expectCall(t, encoded, err, fmt.Sprintf(`transact {keyspace: "k" partition: "p" actions: [{put {value: %q}}, {get {}}]}`, text))
			encoded, err = encodeGet(nil, p, text, bounds{})
			expectCall(t, encoded, err, fmt.Sprintf(`get {keyspace: "k" partition: "p" key: %q}`, text))
		}
	}
}

func TestThenKeepsEarlierActionsAndATimeToLiveIsRoundedUp(t *testing.T) {
	steps := Do(Delete("a")).Then(PutFor("b", nil, time.Microsecond))
	encoded, err := encodeTransact(nil, Partition{keyspace: "local", name: "p"}, "id", steps)
	expectCall(t, encoded, err, `transact { keyspace: "local" partition: "p" request_id: "id"
		actions: [{delete {key: "a"}}, {put {key: "b" ttl_ms: 1}}] }`)
}
