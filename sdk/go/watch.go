package edgeward

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
)

const (
	// Longer than a node holds a step that has no changes.
	stepTimeout = 8 * time.Second
	// The most replies of one step.
	stepCredit       = 1024
	stepPause        = 200 * time.Millisecond
	snapshotPageSize = 1000
	// A mirror ends once this many snapshots in a row could not keep up with the partition's changes.
	maxSnapshots = 3
)

// Update is a stretch of a watch. With no changes it is a progress mark.
type Update struct {
	// Through is the version up to which the watcher has now seen everything.
	Through uint64
	Changes []Change
}

// Change is everything that one version changed among the watched keys.
type Change struct {
	Version uint64
	// Edits are in the order they happened.
	Edits []Edit
}

// Edit is one part of a change.
type Edit struct {
	Kind  EditKind
	Key   string
	Value []byte
	// Expires is when a key that was put will be removed, or zero.
	Expires time.Time
	// Expired says whether time caused a deletion.
	Expired bool
}

// EditKind is what happened.
type EditKind pb.Edit_Kind

// The kinds of edit. After PartitionDeleted every key is gone.
const (
	KeyPut           = EditKind(pb.Edit_KIND_PUT)
	KeyDeleted       = EditKind(pb.Edit_KIND_DELETED)
	PartitionDeleted = EditKind(pb.Edit_KIND_PARTITION_DELETED)
)

// Snapshot holds the keys with a prefix, as they were at one version.
type Snapshot struct {
	Version uint64
	Items   map[string][]byte
	// Age is as in a [Lookup], until an update is applied.
	Age time.Duration
}

// Watch gives every change to the keys with a prefix from now on: in order, once, with transactions
// whole. The first update is a progress mark that says when "now" is.
//
// It waits out moves, elections and lost connections. It ends, with an error, only when the context
// does or a node refuses it. It asks for more only as the loop does, so a slow watcher holds nothing
// up, but one that falls minutes behind gets [ErrChangesGone]. [Partition.Mirror] mends that.
func (p Partition) Watch(ctx context.Context, prefix string) iter.Seq2[Update, error] {
	return p.watch(ctx, prefix, nil)
}

// WatchAfter is [Partition.Watch] from just after a version, such as a [Snapshot]'s.
func (p Partition) WatchAfter(ctx context.Context, prefix string, version uint64) iter.Seq2[Update, error] {
	return p.watch(ctx, prefix, &version)
}

// The version that a watch has reached is its only state, so no failure can confuse it.
func (p Partition) watch(ctx context.Context, prefix string, start *uint64) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		for after := start; ; {
			began := after
			for update, err := range p.step(ctx, prefix, after) {
				if err != nil {
					// A refusal may not hold for the version that it has reached since.
					if errors.Is(err, ErrRefused) && began != nil && *began < *after {
						break
					}
					if err = waitOut(ctx, err); err != nil {
						yield(Update{}, err)
						return
					}
					break
				}
				if after != nil {
					// Each attempt at a step begins where the first did.
					wasMark := len(update.Changes) == 0
					update.Changes = slices.DeleteFunc(update.Changes, func(it Change) bool { return it.Version <= *after })
					if update.Through = max(update.Through, *after); !wasMark && len(update.Changes) == 0 {
						after = &update.Through
						continue
					}
				}
				if after = &update.Through; !yield(update, nil) {
					return
				}
			}
		}
	}
}

// step gives the replies of one step as a node pushes them. Its credit bounds those that wait for the loop.
func (p Partition) step(ctx context.Context, prefix string, after *uint64) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var mu sync.Mutex
		var pushed []*pb.Reply
		wake, done := make(chan struct{}, 1), make(chan result, 1)
		push := func(reply *pb.Reply) {
			mu.Lock()
			defer mu.Unlock()
			if pushed = append(pushed, reply); len(wake) == 0 {
				wake <- struct{}{}
			}
		}
		watch := &pb.WatchRequest{Keyspace: p.keyspace, Partition: []byte(p.name), Prefix: []byte(prefix), After: after, Credit: stepCredit}
		encode := func(buffer []byte) ([]byte, error) {
			return encodeMessage(buffer, &pb.Call{Request: &pb.Call_Watch{Watch: watch}})
		}
		go func() {
			reply, err := p.run(ctx, kindWatch, "", stepTimeout, encode, push)
			done <- result{reply, err}
		}()
		for {
			var last *result
			select {
			case <-wake:
			case ended := <-done:
				last = &ended
			}
			mu.Lock()
			replies := pushed
			pushed = nil
			mu.Unlock()
			for _, reply := range replies {
				if !yield(updateFrom(reply, 0), nil) {
					return
				}
			}
			if last != nil {
				yield(updateFrom(last.reply, 0), last.err)
				return
			}
		}
	}
}

// waitOut pauses after a passing failure and gives nil, or else gives the error to end with.
func waitOut(ctx context.Context, err error) error {
	if errors.Is(err, ErrRefused) {
		return err
	}
	if !sleep(ctx, jitter(stepPause)) {
		return &Error{Reason: ErrTimedOut, Fate: ErrRetry, Message: "the watch has ended", cause: ctx.Err()}
	}
	return nil
}

func (p Partition) changes(ctx context.Context, timeout time.Duration, prefix string, after *uint64) (Update, error) {
	watch := &pb.WatchRequest{Keyspace: p.keyspace, Partition: []byte(p.name), Prefix: []byte(prefix), After: after}
	reply, err := p.callPatiently(ctx, kindWatch, timeout, &pb.Call{Request: &pb.Call_Watch{Watch: watch}})
	if err != nil {
		return Update{}, err
	}
	return updateFrom(reply, watch.GetAfter()), nil
}

func updateFrom(reply *pb.Reply, after uint64) Update {
	update := Update{Through: max(reply.GetWatch().GetThrough(), after)}
	for _, change := range reply.GetWatch().GetChanges() {
		edits := make([]Edit, len(change.Edits))
		for i, edit := range change.Edits {
			edits[i] = editFrom(edit)
		}
		update.Changes = append(update.Changes, Change{change.Version, edits})
	}
	return update
}

func editFrom(edit *pb.Edit) Edit {
	return Edit{EditKind(edit.Kind), string(edit.Key), edit.Value, expiry(edit.ExpiresAtMs), edit.Expired}
}

// Snapshot reads all the keys with a prefix as of one version, however many pages that takes and
// however busy the partition is.
func (p Partition) Snapshot(ctx context.Context, prefix string) (*Snapshot, error) {
	return p.snapshotOnce(ctx, prefix, bounds{})
}

func (p Partition) snapshotOnce(ctx context.Context, prefix string, within bounds) (*Snapshot, error) {
	timeout := p.client.timeout
	if deadline, limited := ctx.Deadline(); limited {
		timeout = max(time.Until(deadline), 1)
	}
	return p.snapshot(ctx, prefix, within, timeout, func(err error) error { return err })
}

// snapshot makes a call that has failed again, for as long as judge gives nil for its error.
func (p Partition) snapshot(ctx context.Context, prefix string, within bounds, timeout time.Duration, judge func(error) error) (*Snapshot, error) {
	step := func(after *uint64) (Update, error) {
		return repeat(judge, func() (Update, error) { return p.changes(ctx, timeout, prefix, after) })
	}
	snapshot := &Snapshot{Items: map[string][]byte{}}
	for rest := (Range{Prefix: prefix, PageSize: snapshotPageSize}); ; {
		page, err := snapshotPage(rest.Start == "", within, step, func(within bounds) (Page, error) {
			return repeat(judge, func() (Page, error) {
				return pageFrom(p.callPatiently(ctx, kindRead, timeout, p.scanRequest(rest, within)))
			})
		})
		if err != nil {
			return nil, err
		}
		for _, item := range page.Items {
			snapshot.Items[item.Key] = item.Value
		}
		if rest.Start == "" {
			snapshot.Version, snapshot.Age = page.AsOf, page.Age
		}
		// Edits set whole values, so replaying those since the last page gives every key its last value.
		for snapshot.Version < page.AsOf {
			update, err := step(&snapshot.Version)
			if err != nil {
				return nil, err
			}
			snapshot.Apply(update)
		}
		if rest.Start = page.Next; page.Next == "" {
			return snapshot, nil
		}
	}
}

// snapshotPage gives the only page from nearby, or else one after whose version the changes are kept.
// They are only for a while after a mark.
func snapshotPage(isFirst bool, within bounds, step func(*uint64) (Update, error), read func(bounds) (Page, error)) (Page, error) {
	if isFirst && within.any() {
		if page, err := read(within); err != nil || page.Next == "" {
			return page, err
		}
	}
	// The first page is asked for at once, and again only if a write came between the two.
	var page Page
	var pageErr error
	var early sync.WaitGroup
	if isFirst {
		early.Go(func() { page, pageErr = read(bounds{}) })
	}
	mark, err := step(nil)
	early.Wait()
	if err = cmp.Or(err, pageErr); err != nil || isFirst && page.AsOf >= mark.Through {
		return page, err
	}
	return read(bounds{})
}

func repeat[T any](judge func(error) error, call func() (T, error)) (T, error) {
	for {
		result, err := call()
		if err == nil {
			return result, nil
		}
		if err = judge(err); err != nil {
			return result, err
		}
	}
}

// Mirror keeps a copy of the keys with a prefix. It gives the copy at once, and again whenever it
// has changed. A copy is good only until the loop goes on. If the mirror falls too far behind, it
// takes a new snapshot by itself. It ends with [ErrChangesGone] only if its snapshots cannot keep up.
func (p Partition) Mirror(ctx context.Context, prefix string) iter.Seq2[*Snapshot, error] {
	return p.mirrorWithin(ctx, prefix, bounds{})
}

func (p Partition) mirrorWithin(ctx context.Context, prefix string, first bounds) iter.Seq2[*Snapshot, error] {
	return func(yield func(*Snapshot, error) bool) {
		for snapshots, within := 1, first; ; snapshots++ {
			err := p.mirror(ctx, prefix, within, func(s *Snapshot) bool {
				// A later snapshot from nearby could be older than this one.
				snapshots, within = 0, bounds{}
				return yield(s, nil)
			})
			if err == nil {
				return
			}
			if !errors.Is(err, ErrChangesGone) || snapshots == maxSnapshots {
				yield(nil, err)
				return
			}
		}
	}
}

// mirror gives nil once show has had enough.
func (p Partition) mirror(ctx context.Context, prefix string, within bounds, show func(*Snapshot) bool) error {
	snapshot, err := p.snapshot(ctx, prefix, within, p.client.timeout, func(err error) error { return waitOut(ctx, err) })
	if err != nil || !show(snapshot) {
		return err
	}
	for update, err := range p.WatchAfter(ctx, prefix, snapshot.Version) {
		if err != nil {
			return err
		}
		if snapshot.Apply(update); len(update.Changes) > 0 && !show(snapshot) {
			break
		}
	}
	return nil
}

// Apply brings the snapshot up to date with the next update from its watch.
func (s *Snapshot) Apply(update Update) {
	for _, change := range update.Changes {
		for _, edit := range change.Edits {
			switch edit.Kind {
			case KeyPut:
				s.Items[edit.Key] = edit.Value
			case KeyDeleted:
				delete(s.Items, edit.Key)
			case PartitionDeleted:
				clear(s.Items)
			}
		}
	}
	s.Version, s.Age = update.Through, 0
}
