/** Authentication: SASL with SCRAM and PLAIN, against the catalog's users. */
@NullMarked
package dev.baton.kafka.login;

import org.jspecify.annotations.NullMarked;
