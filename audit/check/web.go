package check

import (
	"fmt"
	"net/http"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// Tagged checks a partition with one key, which each write replaces with its request ID if the key is
// at some version. So a write can only take effect at the version after the one that it names.
func Tagged(verdict *Verdict, history *record.Partition) bool {
	j := newJudge(verdict, history)
	status := map[bool]int{true: http.StatusOK, false: http.StatusPreconditionFailed}
	owners := map[uint64]*write{}
	own := func(version uint64, w *write, source *record.Attempt) {
		isOwner := w != nil && w.conditions[0].GetVersion()+1 == version && !w.refused() && (w.result == nil || w.changed())
		j.require(Preconditions, isOwner && (owners[version] == nil || owners[version] == w), "%v cannot be version %d", source, version)
		j.require(Preconditions, source.ETag == fmt.Sprintf(`"%d"`, version), "%v has the ETag %s", source, source.ETag)
		owners[version] = w
	}
	for _, a := range j.Attempts {
		if item := a.Reply.GetGet().GetItem(); item != nil {
			own(item.Version, j.writes[string(item.Value)], a)
		}
		if get := a.Reply.GetGet(); get != nil {
			j.require(Preconditions, (a.Status == http.StatusOK) == (get.Item != nil), "%v has status %d", a, a.Status)
		}
		written := a.Reply.GetWrite()
		if written == nil {
			continue
		}
		w := j.writes[string(a.Call.GetTransact().RequestId)]
		j.require(Preconditions, a.Status == status[written.Applied], "%v has status %d", a, a.Status)
		if written.Applied {
			own(written.Version, w, a)
		} else {
			j.require(Preconditions, written.Version != w.conditions[0].GetVersion(), "%v named the true version", a)
		}
	}
	return j.clean
}

// Failed is for a socket that was sent some calls, and then bytes that are no message. If it says that those failed
// it, each call has had one reply. Whatever failed it, its last batch says why.
func Failed(verdict *Verdict, calls int, end record.SocketEnd) {
	if end.Code < 4000 {
		return
	}
	var why *pb.Error
	tags, replies := map[uint64]bool{}, 0
	for _, batch := range end.Batches {
		for _, reply := range batch.Replies {
			tags[reply.Tag], replies = true, replies+1
		}
		why = batch.Error
	}
	answered := len(tags) == calls && replies == calls
	verdict.Require(SocketEnds, why != nil && (answered || why.Reason != pb.Reason_REASON_MALFORMED), "after %d calls: %.900v", calls, end)
}
