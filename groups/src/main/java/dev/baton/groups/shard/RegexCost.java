package dev.baton.groups.shard;

import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.jspecify.annotations.Nullable;

/**
 * What a regular expression will cost, found without compiling it. RE2/J bounds neither the depth
 * of its recursion nor the product of nested repeats, so 23 characters can fill any heap. This errs
 * on the high side, and leaves bad syntax to the compiler.
 */
public final class RegexCost {
  private static final int MAX_SIZE = 50_000;
  private static final int MAX_DEPTH = 100;

  /**
   * Steps that consume no character: alternatives, optional repeats, the ends of groups, and
   * assertions. The matcher recurses once for each, and the compiler for each optional repeat.
   */
  private static final int MAX_CHOICES = 2_000;

  /** A class such as \p{L} has hundreds of ranges. */
  private static final int UNICODE_CLASS_SIZE = 100;

  private record Cost(long size, long choices, int depth) {
    static final Cost NONE = new Cost(0, 0, 0);

    Cost {
      require(size <= MAX_SIZE, "is over " + MAX_SIZE + " steps long with its repeats written out");
      require(
          choices <= MAX_CHOICES,
          "has over " + MAX_CHOICES + " alternatives, repeats, brackets and anchors");
      requireDepth(depth);
    }

    Cost plus(Cost next) {
      return new Cost(size + next.size, choices + next.choices, Math.max(depth, next.depth));
    }

    Cost repeated(long times, long optional) {
      return new Cost(Math.max(1, size) * times + optional, choices * times + optional, depth + 1);
    }
  }

  private final String regex;
  private int at;
  private boolean foldsCase;

  private RegexCost(String regex) {
    this.regex = regex;
  }

  /**
   * About how many instructions it compiles to, which bounds the work for each character matched.
   *
   * @throws InvalidRegularExpression if it is beyond a limit
   */
  public static int of(String regex) {
    var scanner = new RegexCost(regex);
    Cost cost = scanner.sequence(0);
    // RE2/J never finishes folding some such characters, and no topic's name has any.
    require(
        !scanner.foldsCase || (regex.chars().allMatch(c -> c < 128) && !regex.contains("\\x{")),
        "ignores case, and has characters beyond ASCII");
    return (int) cost.size() + 1;
  }

  /** Reads up to and including the bracket that closes it. */
  private Cost sequence(int depth) {
    requireDepth(depth);
    Cost before = Cost.NONE;
    Cost last = Cost.NONE;
    while (at < regex.length()) {
      char c = regex.charAt(at++);
      if (c == ')' && depth > 0) {
        break;
      }
      Cost repeated = repeat(c, last);
      if (repeated != null) {
        last = repeated;
        continue;
      }
      Cost next = item(c, depth);
      if (next != null) {
        before = before.plus(last);
        last = next;
      }
    }
    return before.plus(last);
  }

  /** Null for flags and empty quotes, after which a repeat applies to what came before. */
  private @Nullable Cost item(char c, int depth) {
    if (c == '(') {
      // A group that captures nothing leaves at most one empty step.
      int ends = regex.startsWith("?:", at) ? 1 : 2;
      if (skipFlags()) {
        return null;
      }
      Cost inner = sequence(depth + 1);
      return new Cost(inner.size() + 2, inner.choices() + ends, inner.depth() + 1);
    } else if (c == '\\' && skip("Q")) {
      int end = regex.indexOf("\\E", at);
      int length = (end < 0 ? regex.length() : end) - at;
      at += length + 2;
      return length == 0 ? null : new Cost(length, 0, 0);
    }
    boolean asserts =
        c == '^'
            || c == '$'
            || (c == '\\' && at < regex.length() && "AzbB".indexOf(regex.charAt(at)) >= 0);
    int size = c == '[' ? charClass() : c == '\\' ? escape() : 1;
    return new Cost(size, c == '|' || asserts ? 1 : 0, 0);
  }

  /** Null unless a repeat starts with this character. */
  private @Nullable Cost repeat(char c, Cost subject) {
    if (c == '*' || c == '+' || c == '?') {
      return subject.repeated(1, 1);
    }
    int start = at;
    long min = c == '{' ? number() : -1;
    long max = min >= 0 && skip(",") ? number() : min;
    if (min < 0 || !skip("}")) {
      at = start;
      return null;
    }
    return subject.repeated(Math.max(1, Math.max(min, max)), max <= 0 ? 1 : Math.max(0, max - min));
  }

  /** Skips the flags that may follow an opening bracket, and says whether they were all of it. */
  private boolean skipFlags() {
    if (!skip("?")) {
      return false;
    }
    while (at < regex.length() && "imsU-".indexOf(regex.charAt(at)) >= 0) {
      foldsCase |= regex.charAt(at++) == 'i';
    }
    return skip(")");
  }

  private int charClass() {
    int size = 1;
    skip("^");
    skip("]");
    while (at < regex.length() && !skip("]")) {
      int end = regex.startsWith("[:", at) ? regex.indexOf(":]", at) : -1;
      if (end >= 0) {
        at = end + 2;
        continue;
      }
      boolean isClass =
          regex.charAt(at) == '\\'
              && at + 1 < regex.length()
              && "dDsSwWpP".indexOf(regex.charAt(at + 1)) >= 0;
      size += classCharacter();
      // The end of a range is one character, even if it looks like the start of a named class.
      if (!isClass && !regex.startsWith("-]", at) && skip("-") && at < regex.length()) {
        size += classCharacter();
      }
    }
    return size;
  }

  private int classCharacter() {
    return regex.charAt(at++) == '\\' ? escape() - 1 : 0;
  }

  private int escape() {
    char c = at < regex.length() ? regex.charAt(at++) : '\\';
    boolean unicode = c == 'p' || c == 'P';
    if ((unicode || c == 'x') && skip("{")) {
      int end = regex.indexOf('}', at);
      at = end < 0 ? regex.length() : end + 1;
    } else if (unicode) {
      at++;
    }
    return unicode ? UNICODE_CLASS_SIZE : 1;
  }

  /** Negative if there is none. */
  private long number() {
    long value = -1;
    while (at < regex.length() && regex.charAt(at) >= '0' && regex.charAt(at) <= '9') {
      value = Math.min(Math.max(value, 0) * 10 + regex.charAt(at++) - '0', Integer.MAX_VALUE);
    }
    return value;
  }

  private boolean skip(String text) {
    boolean found = regex.startsWith(text, at);
    at += found ? text.length() : 0;
    return found;
  }

  private static void requireDepth(int depth) {
    require(depth <= MAX_DEPTH, "nests over " + MAX_DEPTH + " deep");
  }

  private static void require(boolean holds, String fault) {
    if (!holds) {
      throw new InvalidRegularExpression("The regular expression " + fault + ".");
    }
  }
}
