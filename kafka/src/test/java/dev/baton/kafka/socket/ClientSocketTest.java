package dev.baton.kafka.socket;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.LockSupport;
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

  @Test
  void acknowledgementsStillWaitForAnswersAfterALateOne() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    InetAddress host = InetAddress.getLoopbackAddress();
    Socket port = Socket.newSocketStream();
    port.bind(new InetSocketAddress(host, 0));
    port.listen(1);
    try (var client = new java.net.Socket(host, port.localAddress().getPort())) {
      IoEventLoop loop = loops.next();
      var echo = new LateEcho(port.accept(new byte[26]), new SocketLoop(loop));
      loop.execute(() -> echo.socket.start(host, null));

      client.getOutputStream().write(7);
      assertThat(client.getInputStream().read()).isEqualTo(7);

      int quickAck = 12;
      assertThat(loop.submit(() -> echo.socket.getIntOpt(TcpInfo.IPPROTO_TCP, quickAck)).get())
          .isZero();
    } finally {
      port.close();
      loops.shutdownGracefully(0, 1, SECONDS).sync();
    }
  }

  private static final class LateEcho implements ClientStream.Owner {
    final ClientSocket socket;

    LateEcho(int fd, SocketLoop loop) {
      socket = new ClientSocket(fd, loop, this);
    }

    @Override
    public void received(ByteBuffer bytes) {
      LockSupport.parkNanos(100_000_000);
      socket.outgoing(bytes.remaining()).put(bytes);
      socket.flush();
    }

    @Override
    public void drained() {}

    @Override
    public void failed(Throwable cause) {}

    @Override
    public void closed() {}
  }
}
