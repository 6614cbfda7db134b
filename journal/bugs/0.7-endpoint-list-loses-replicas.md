# A list in the configuration file silently lost items

- **Found by** a model tester, who generated variants of the YAML file.
- **Symptom.** With `endpoints: |` and one address on each line, or an item that was indented too far, a node blocked beside a healthy quorum once the first replica was down.
- **Cause.** pflag reads only the first line of a list's value. YAML joins folded lines, and an item that is indented too far, into one value with spaces, which no code validated.
- **Fix.** `setFlag` refuses a list value of several lines, for every list flag: `options: |` lost `ro` in the same way. It also refuses endpoints that only spaces separate.
- **Test.** `TestListThatWouldLoseItemsIsRefused`.
- **Cost.** A node whose file has such a value no longer starts or reloads until that is corrected.
- **Not done.** No warning tells that a well-formed list omits a replica.
