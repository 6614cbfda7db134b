package main

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// addPriorityFlag adds --nice, and returns the function that applies it. Programs wait for a node or replica, so on a
// busy machine it should not queue behind them; see journal/tuning.md.
func addPriorityFlag(command *cobra.Command) (applyPriority func()) {
	niceness := command.Flags().Int("nice", -15, "scheduling `priority` from -20 to 19; a negative one needs CAP_SYS_NICE; 0 leaves it unchanged")
	return func() {
		if err := setNiceness(*niceness); err != nil {
			slog.Info("cannot set the scheduling priority", "nice", *niceness, "error", err)
		}
	}
}

// setNiceness sets the priority of all threads. Linux shares the CPU between sessions first (autogroup),
// so a session leader also sets the priority of its session.
func setNiceness(niceness int) error {
	if niceness == 0 {
		return nil
	}
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name()) // the names are thread IDs
		if err := unix.Setpriority(unix.PRIO_PROCESS, id, niceness); err != nil {
			return err
		}
	}
	if session, err := unix.Getsid(0); err != nil || session != os.Getpid() {
		return err
	}
	if err := os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(niceness)), 0); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
