/** Protects the consumers whose library rejoins its group at a change of leader or coordinator. */
@NullMarked
package dev.baton.kafka.rejoin;

import org.jspecify.annotations.NullMarked;
