package client

import (
	"encoding/json"
	"testing"

	"edgeward.dev/audit/pb"
	"google.golang.org/protobuf/proto"
)

func TestJSONKeepsEveryByte(t *testing.T) {
	sent := &pb.Condition{Key: []byte("k"), Compare: pb.Compare_COMPARE_NOT_EQUAL, Test: &pb.Condition_Value{Value: []byte{0xa9, 4}}}
	const want = `{"compare":"not_equal","key":"k","value":{"base64":"qQQ="}}`
	if text, err := json.Marshal(toJSON(sent.ProtoReflect())); err != nil || string(text) != want {
		t.Errorf("wrote %s (%v)", text, err)
	}
	if read := (&pb.Condition{}); fromJSON([]byte(want), read) != nil || !proto.Equal(read, sent) {
		t.Errorf("read %v", read)
	}
}
