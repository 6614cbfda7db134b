package procinfo

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestIsFatalSignalNext(t *testing.T) {
	type fields = map[string]string
	const alarm, terminate, alarmAndTerminate, stopAndTerminate = "2000", "4000", "6000", "44000"
	for name, testCase := range map[string]struct {
		changes  fields
		expected bool
	}{
		"the only signal":                     {nil, true},
		"beside a handled one of the process": {fields{"ShdPnd": alarm}, true},
		"beside a blocked one":                {fields{"SigPnd": alarmAndTerminate, "SigBlk": alarm}, true},
		"beside a handled one of the thread":  {fields{"SigPnd": alarmAndTerminate}, false},
		"SIGKILL from an exit of the process": {fields{"SigPnd": "100"}, false},
		"beside a stop":                       {fields{"SigPnd": stopAndTerminate}, false},
		"pending only for the process":        {fields{"SigPnd": "0", "ShdPnd": terminate}, false},
		"blocked":                             {fields{"SigBlk": terminate}, false},
		"handled":                             {fields{"SigCgt": terminate}, false},
		"ignored":                             {fields{"SigIgn": terminate}, false},
		"beside another thread":               {fields{"Threads": "2"}, false},
		"traced":                              {fields{"TracerPid": "7"}, false},
		"init of a container":                 {fields{"NSpid": "20\t1"}, false},
		"exiting":                             {fields{"CoreDumping": ""}, false},
	} {
		values := fields{
			"Name": "job", "Tgid": "20", "NSpid": "20", "TracerPid": "0", "CoreDumping": "0", "Threads": "1",
			"SigPnd": terminate, "ShdPnd": "0", "SigBlk": "0", "SigIgn": "0", "SigCgt": alarm,
		}
		maps.Copy(values, testCase.changes)
		root, status := t.TempDir(), []byte("\n")
		for field, value := range values {
			if value != "" {
				status = fmt.Appendf(status, "%s:\t%s\n", field, value)
			}
		}
		require.NoError(t, os.Mkdir(filepath.Join(root, "20"), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(root, "20", "status"), status, 0o644))
		assert.Equal(t, testCase.expected, NewFake(root).IsFatalSignalNext(20), name)
	}
}
