// Command printclock prints the wall clock and the monotonic clock, in seconds, for each line of input.
package main

import (
	"bufio"
	"fmt"
	"os"
	"time"
)

func main() {
	start := time.Now()
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		now := time.Now()
		fmt.Println(now.Unix(), int64(now.Sub(start).Seconds()))
	}
}
