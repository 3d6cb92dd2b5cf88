# A user's text in an exception could start a line of the log

**Found by** a model's reading of the code. No request is known that has such an exception logged.

**Cause.** The log's pattern replaced control characters in the message, but not in the exception after it.

**Fix.** It replaces them there too, but for line feeds and tabs, and indents every line. So only a real entry starts
in the first column. Unicode's line separators now count as control characters.

**Test.** `LogFormatTest`.
