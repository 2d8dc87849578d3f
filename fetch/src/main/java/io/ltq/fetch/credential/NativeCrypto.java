package io.ltq.fetch.credential;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.Provider;
import java.util.Optional;

/** The native JCA provider, which is several times faster at ECDSA and RSA than the JDK's. It is not installed globally. */
public final class NativeCrypto {
    private NativeCrypto() {}

    /** Returns the provider, or nothing on a platform on which its library does not load. */
    public static Optional<Provider> findProvider() {
        AmazonCorrettoCryptoProvider provider = AmazonCorrettoCryptoProvider.INSTANCE;
        return provider.getLoadingError() == null ? Optional.of(provider) : Optional.empty();
    }
}
