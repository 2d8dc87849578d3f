package io.ltq.fetch.pod;

import com.ibm.icu.text.IDNA;
import com.ibm.icu.util.ICUException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts host names to ASCII as browsers do (UTS #46). The JDK has only IDNA2003, which maps some names to other hosts. */
final class InternationalHosts {
    private static final IDNA CONVERTER =
            IDNA.getUTS46Instance(IDNA.NONTRANSITIONAL_TO_ASCII | IDNA.CHECK_BIDI | IDNA.CHECK_CONTEXTJ);
    private static final Set<IDNA.Error> TOLERATED_ERRORS =
            Set.of(IDNA.Error.LEADING_HYPHEN, IDNA.Error.TRAILING_HYPHEN, IDNA.Error.HYPHEN_3_4);

    private InternationalHosts() {}

    /** Returns null if {@code host} is not a valid name. */
    static @Nullable String toAscii(String host) {
        IDNA.Info info = new IDNA.Info();
        try {
            StringBuilder ascii = CONVERTER.nameToASCII(host, new StringBuilder(), info);
            return TOLERATED_ERRORS.containsAll(info.getErrors()) ? ascii.toString() : null;
        } catch (ICUException labelTooLong) {
            return null;
        }
    }
}
