package bench

import (
	"fmt"
	"log/slog"
	"sync"
)

const maxExampleCount = 10

// Problems counts wrong answers and failed operations. It is safe for concurrent use.
type Problems struct {
	mutex            sync.Mutex
	Violations       int64    `json:"violations"`
	FailedOperations int64    `json:"failed_operations"`
	Examples         []string `json:"problem_examples,omitempty"`
}

// AddViolation records a wrong answer that breaks promise, such as "P2".
func (p *Problems) AddViolation(promise string, err error) {
	p.addProblem(&p.Violations, fmt.Sprintf("violation of %s: %v", promise, err))
}

// AddFailure records an operation that returned err. It ignores nil.
func (p *Problems) AddFailure(err error) {
	if err != nil {
		p.addProblem(&p.FailedOperations, "failed operation: "+err.Error())
	}
}

func (p *Problems) addProblem(counter *int64, description string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if *counter++; *counter <= maxExampleCount {
		p.Examples = append(p.Examples, description)
		slog.Error(description)
	}
}

// Merge adds the problems of a finished run.
func (p *Problems) Merge(other *Problems) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.Violations += other.Violations
	p.FailedOperations += other.FailedOperations
	if len(p.Examples) < maxExampleCount {
		p.Examples = append(p.Examples, other.Examples...)
	}
}

// Err returns nil if there was no problem.
func (p *Problems) Err() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.Violations+p.FailedOperations == 0 {
		return nil
	}
	return fmt.Errorf("%d violations and %d failed operations: %q", p.Violations, p.FailedOperations,
		p.Examples[:min(len(p.Examples), 1)])
}
