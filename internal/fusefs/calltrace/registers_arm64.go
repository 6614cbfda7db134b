package calltrace

import "golang.org/x/sys/unix"

const (
	supports32BitCalls = false
	instructionBytes   = 4
)

func readResult(thread int) (int64, error) {
	var registers unix.PtraceRegs
	err := unix.PtraceGetRegs(thread, &registers)
	return int64(registers.Regs[0]), err
}

func editRegisters(thread int, edit func(*unix.PtraceRegs)) error {
	var registers unix.PtraceRegs
	if err := unix.PtraceGetRegs(thread, &registers); err != nil {
		return err
	}
	edit(&registers)
	return unix.PtraceSetRegs(thread, &registers)
}

func writeResult(thread int, result int64) error {
	return editRegisters(thread, func(registers *unix.PtraceRegs) { registers.Regs[0] = uint64(result) })
}

// restartCall returns to the svc instruction, because do_signal has examined the result before the stop.
func restartCall(call Call) error {
	return editRegisters(int(call.Thread), func(registers *unix.PtraceRegs) {
		registers.Regs[0] = call.FirstArgument
		registers.Pc -= instructionBytes
	})
}
