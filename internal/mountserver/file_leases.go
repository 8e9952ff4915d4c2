package mountserver

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/clock"
	"duplexfs.dev/duplexfs/internal/model"
	"duplexfs.dev/duplexfs/internal/protocol"
	"duplexfs.dev/duplexfs/internal/rpc"
)

var fileRecallCount = promauto.NewCounter(prometheus.CounterOpts{Name: "duplexfs_file_recalls_total", Help: "Recalls of file read leases."})

// fileLeases is a prototype of read leases on files. A change is applied first and recalled
// afterwards; its reply, and lookups that could reveal it, wait for the recall. Listings and the
// target of a rename do not wait yet.
type fileLeases struct {
	mutex     sync.Mutex
	holders   map[model.Location]map[*rpc.Conn]time.Duration
	recalls   map[model.Location]chan struct{}
	sweepTime time.Duration
}

// addHolder must precede the read, so that any later change recalls conn.
func (l *fileLeases) addHolder(location model.Location, conn *rpc.Conn) {
	if protocol.FileLeaseDuration == 0 {
		return
	}
	now := clock.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holders == nil {
		l.holders, l.recalls = map[model.Location]map[*rpc.Conn]time.Duration{}, map[model.Location]chan struct{}{}
	}
	if now > l.sweepTime {
		l.sweepTime = now + protocol.FileLeaseDuration
		for key, holders := range l.holders {
			for holder, expiry := range holders {
				if expiry < now {
					delete(holders, holder)
				}
			}
			if len(holders) == 0 {
				delete(l.holders, key)
			}
		}
	}
	if l.holders[location] == nil {
		l.holders[location] = map[*rpc.Conn]time.Duration{}
	}
	l.holders[location][conn] = now + protocol.FileLeaseDuration
}

func (l *fileLeases) startRecall(location model.Location) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	holders, previous := l.holders[location], l.recalls[location]
	if holders == nil {
		return
	}
	done := make(chan struct{})
	delete(l.holders, location)
	l.recalls[location] = done
	go func() {
		var group sync.WaitGroup
		for conn, expiry := range holders {
			if remaining := expiry - clock.Now(); remaining > 0 {
				group.Go(func() {
					ctx, cancel := context.WithTimeout(context.Background(), remaining)
					defer cancel()
					fileRecallCount.Inc()
					if _, err := protocol.RecallFile.Call(ctx, conn, &location); err != nil {
						<-ctx.Done()
					}
				})
			}
		}
		if group.Wait(); previous != nil {
			<-previous
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if close(done); l.recalls[location] == done {
			delete(l.recalls, location)
		}
	}()
}

func (l *fileLeases) awaitRecall(location model.Location) {
	l.mutex.Lock()
	done := l.recalls[location]
	l.mutex.Unlock()
	if done != nil {
		<-done
	}
}
