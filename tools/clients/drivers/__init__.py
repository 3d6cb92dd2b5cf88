"""One small program for each client library, which only records what it sent and got back.

    DRIVER BOOTSTRAP NAME [OPTION...]

NAME is both the topic and the group. A driver runs one producer and two members of the group, at
the library's defaults, except that a new group starts from the earliest offset. Each line of its
input is a message to send at once, `INTENDED_MS PARTITION VALUE DUE_MS`, where a DUE_MS of 0 means
that it is not scheduled. Its output is the events of `clients.checker.record`. It runs until it is
killed.

With the option `transactional` it is a pipeline instead, with NAME as its transactional id too. One
member reads the topic's committed records. A transaction writes each value to two partitions of
NAME-out, the record's own and the next, and commits the offsets. Before every fifth, it aborts one
that writes the value `aborted`. At any error it records that and ends, to be started again.

If CA_FILE and PASSWORD_FILE are set, it uses TLS, and logs in as `client` with SCRAM-SHA-512.
"""
