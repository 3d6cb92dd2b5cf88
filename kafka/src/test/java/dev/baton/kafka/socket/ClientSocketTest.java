package dev.baton.kafka.socket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ClientSocketTest {
  @Test
  void aSocketWhoseNumberAFileHasTakenIsNotEstablished() throws IOException {
    Epoll.ensureAvailability();
    Socket socket = Socket.newSocketStream();
    socket.close();
    // The kernel gives out the lowest number that is free.
    FileDescriptor file = FileDescriptor.from("/dev/null");
    try {
      assertThat(ClientSocket.isEstablished(socket)).isFalse();
    } finally {
      file.close();
    }
  }
}
