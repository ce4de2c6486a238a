package load

import (
	"testing"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

func TestOnlyAnAttemptThatSucceededInTimeNamesAMatch(t *testing.T) {
	ended := func(attempt *record.Attempt) <-chan *record.Attempt {
		done := make(chan *record.Attempt, 1)
		done <- attempt
		return done
	}
	named := &record.Attempt{Reply: &pb.Reply{Response: &pb.Reply_Issued{Issued: &pb.IssuePartitionResponse{}}}}
	expired := &record.Attempt{Reply: &pb.Reply{Response: &pb.Reply_Error{Error: &pb.Error{Reason: pb.Reason_REASON_REQUEST_ID_EXPIRED}}}}
	later := time.Now().Add(time.Hour)
	if got := firstSuccess([]<-chan *record.Attempt{ended(expired), ended(named)}, later); got != named {
		t.Errorf("an attempt was told the name, but %v was taken", got)
	}
	if got := firstSuccess([]<-chan *record.Attempt{ended(expired), ended(expired)}, later); got != nil {
		t.Errorf("no attempt was told the name, but %v was taken", got)
	}
	if got := firstSuccess([]<-chan *record.Attempt{make(chan *record.Attempt)}, time.Now()); got != nil {
		t.Errorf("no attempt ended in time, but %v was taken", got)
	}
}
