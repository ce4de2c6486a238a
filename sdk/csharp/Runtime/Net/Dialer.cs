using System;
using System.IO;
using System.Net;
using System.Net.Security;
using System.Net.Sockets;
using System.Security.Authentication;
using System.Threading;
using System.Threading.Tasks;

namespace Edgeward.Net
{
    /// <summary>Opens TCP and TLS connections to nodes.</summary>
    internal sealed class Dialer
    {
        private readonly ClusterAuthority _authority;
        private readonly Func<DnsEndPoint, DnsEndPoint> _redirect;

        /// <summary>With no authority, the system decides which certificates to trust.</summary>
        public Dialer(ClusterAuthority authority, Func<DnsEndPoint, DnsEndPoint> redirect)
        {
            _authority = authority;
            _redirect = redirect;
        }

        /// <summary>Throws unless the token would go over TLS, or plain text was plainly meant.</summary>
        public void Check(Uri node)
        {
            if (node.Scheme == Uri.UriSchemeHttps) return;
            if (node.Scheme != Uri.UriSchemeHttp) throw new ArgumentException($"{node} is not a node's address: give host:port, or a URL that begins with https://.");
            if (_authority != null && !node.IsLoopback) throw new ArgumentException($"{node} has no TLS, so the authority could not vouch for it: use https://.");
        }

        /// <summary>
        /// Connects, and runs the first exchange. Until that has ended, a failure or a cancellation closes the socket,
        /// which is the only way to end a handshake on .NET Standard 2.0.
        /// </summary>
        public async Task<T> DialAsync<T>(Uri node, Func<HttpConnection, Task<T>> exchange, CancellationToken cancellationToken)
        {
            Check(node);
            Socket socket = await ConnectAsync(new DnsEndPoint(node.DnsSafeHost, node.Port), cancellationToken).ConfigureAwait(false);
            SslStream tls = null;
            try
            {
                using (cancellationToken.Register(socket.Dispose))
                {
                    var raw = new SocketStream(socket);
                    if (node.Scheme == Uri.UriSchemeHttps)
                    {
                        tls = new SslStream(raw, false, (sender, certificate, chain, errors) =>
                            _authority?.HasIssued(certificate?.GetRawCertData(), node.DnsSafeHost, DateTime.UtcNow) ?? errors == SslPolicyErrors.None);
                        await tls.AuthenticateAsClientAsync(node.DnsSafeHost, null, SslProtocols.Tls12, false).ConfigureAwait(false);
                    }
                    return await exchange(new HttpConnection(node, raw, (Stream)tls ?? raw)).ConfigureAwait(false);
                }
            }
            catch
            {
                socket.Dispose();
                tls?.Dispose();
                throw;
            }
        }

        private async Task<Socket> ConnectAsync(DnsEndPoint endPoint, CancellationToken cancellationToken)
        {
            endPoint = _redirect?.Invoke(endPoint) ?? endPoint;
            IPAddress[] addresses = IPAddress.TryParse(endPoint.Host, out IPAddress literal)
                ? new[] { literal }
                : await Dns.GetHostAddressesAsync(endPoint.Host).ConfigureAwait(false);
            Exception failure = new SocketException((int)SocketError.HostNotFound);
            foreach (IPAddress address in addresses)
            {
                cancellationToken.ThrowIfCancellationRequested();
                Socket socket = null;
                try
                {
                    socket = new Socket(address.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
                    using (cancellationToken.Register(socket.Dispose))
                    {
                        await socket.ConnectAsync(address, endPoint.Port).ConfigureAwait(false);
                    }
                    return socket;
                }
                catch (SocketException refused)
                {
                    socket?.Dispose();
                    failure = refused;
                }
            }
            throw failure;
        }
    }
}
