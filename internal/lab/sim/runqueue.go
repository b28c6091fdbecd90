package sim

import (
	"container/heap"
	"time"
)

const (
	// timeSlice is how long a thread keeps its core while others wait, about as under Linux.
	timeSlice = 3 * time.Millisecond
	// A thread of high priority is owed favour times the others' share.
	favour = 10
	// mostOwed bounds the time that a thread takes with it into its sleep: a slice and a tick of the kernel's clock.
	mostOwed = timeSlice + 4*time.Millisecond
)

// thread is the jobs of a process that uses one core at a time, as a node does. They run in order, and share
// its time slices. So a node that many call gets no more of a busy host than any other, and is slow to answer a ping.
type thread struct {
	jobs []*job // the first may be under way
	// virtual is its virtual run time. It counts in its host's mean while the thread is enrolled.
	virtual  time.Duration
	owed     time.Duration // how far it was behind that mean when it fell asleep
	enrolled bool          // it is running, or in the queue
	running  bool
	favoured bool   // it has a high priority
	order    uint64 // breaks ties, first come first served
	index    int    // in the queue
}

// runQueue shares a host's cores as Linux's scheduler, EEVDF, does among threads of equal slice.
// The thread with the least virtual run time is next. One that wakes starts at the mean of the others, less what
// it was owed. So a thread that mostly sleeps runs soon, and a busy one waits until all others have had as much.
type runQueue struct {
	waiting  threadHeap
	enrolled int
	// The virtual run times are summed from a base that follows their mean, so that the sum stays small.
	base, sum time.Duration
	count     uint64
}

func (q *runQueue) mean() time.Duration {
	if q.enrolled > 0 {
		step := q.sum / time.Duration(q.enrolled)
		q.base, q.sum = q.base+step, q.sum-step*time.Duration(q.enrolled)
	}
	return q.base
}

// wake queues a thread that had no job and now has one.
func (q *runQueue) wake(t *thread) {
	if t.enrolled {
		if t.virtual >= q.mean() {
			return // it is still waiting off what it had too much
		}
		heap.Remove(&q.waiting, t.index)
		q.leave(t, 0)
	}
	t.virtual = q.mean()
	if others := time.Duration(q.enrolled); others > 0 {
		t.virtual -= t.owed * (others + 1) / others // since it moves the mean itself
	}
	t.enrolled, q.enrolled, q.sum = true, q.enrolled+1, q.sum+t.virtual-q.base
	q.push(t)
}

// next takes the thread whose turn it is, if any has a job.
func (q *runQueue) next() *thread {
	for len(q.waiting) > 0 {
		t := heap.Pop(&q.waiting).(*thread)
		if len(t.jobs) > 0 {
			t.running = true
			return t
		}
		q.leave(t, 0)
	}
	return nil
}

// charge notes that a running thread has had its core for some time.
func (q *runQueue) charge(t *thread, ran time.Duration) {
	if t.favoured {
		ran /= favour
	}
	t.virtual += ran
	q.sum += ran
}

// stop takes the core from a thread. One that has had more than its share stays in the queue even without a job,
// so that a short sleep does not clear its debt.
func (q *runQueue) stop(t *thread) {
	t.running = false
	if behind := q.mean() - t.virtual; len(t.jobs) == 0 && behind >= 0 {
		q.leave(t, min(behind, mostOwed))
	} else {
		q.push(t)
	}
}

func (q *runQueue) push(t *thread) {
	q.count++
	t.order = q.count
	heap.Push(&q.waiting, t)
}

func (q *runQueue) leave(t *thread, owed time.Duration) {
	t.enrolled, t.owed = false, owed
	q.enrolled, q.sum = q.enrolled-1, q.sum-(t.virtual-q.base)
}

// threadHeap is a heap.Interface with the least virtual run time on top.
type threadHeap []*thread

func (h threadHeap) Len() int { return len(h) }

func (h threadHeap) Less(i, j int) bool {
	return h[i].virtual < h[j].virtual || h[i].virtual == h[j].virtual && h[i].order < h[j].order
}

func (h threadHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *threadHeap) Push(t any) {
	t.(*thread).index = len(*h)
	*h = append(*h, t.(*thread))
}

func (h *threadHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return t
}
