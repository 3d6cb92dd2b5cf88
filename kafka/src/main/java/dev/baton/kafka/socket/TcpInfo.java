package dev.baton.kafka.socket;

import io.netty.channel.ChannelException;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;

/** One reading of Linux's {@code struct tcp_info}. */
final class TcpInfo {
  static final int IPPROTO_TCP = 6;
  static final int TCP_INFO = 11;

  // Positions in the struct.
  private static final int UNACKNOWLEDGED_SEGMENTS = 24;
  private static final int SMOOTHED_ROUND_TRIP_MICROS = 68;
  private static final int RECEIVED_BYTES = 128;
  private static final int UNSENT_BYTES = 144;
  private static final int LEAST_ROUND_TRIP_MICROS = 148;

  private final ByteBuffer struct =
      ByteBuffer.allocate(LEAST_ROUND_TRIP_MICROS + Integer.BYTES).order(ByteOrder.nativeOrder());

  private TcpInfo() {}

  /** Empty if the socket has closed. */
  static Optional<TcpInfo> of(Socket socket) {
    var info = new TcpInfo();
    try {
      socket.getRawOpt(IPPROTO_TCP, TCP_INFO, info.struct);
    } catch (IOException | ChannelException _) {
      return Optional.empty();
    }
    // A closed socket's number may belong to another by now.
    return socket.isOpen() ? Optional.of(info) : Optional.empty();
  }

  boolean isAllAcknowledged() {
    return struct.getInt(UNACKNOWLEDGED_SEGMENTS) == 0 && struct.getInt(UNSENT_BYTES) == 0;
  }

  /** All that the kernel has taken in, whether or not it has been read. */
  long receivedBytes() {
    return struct.getLong(RECEIVED_BYTES);
  }

  int queueDelayMicros() {
    return Math.max(
        0, struct.getInt(SMOOTHED_ROUND_TRIP_MICROS) - struct.getInt(LEAST_ROUND_TRIP_MICROS));
  }
}
